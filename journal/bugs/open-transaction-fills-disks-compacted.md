# A crashed producer's transaction suspended compaction until the disks were full

**Found by** a model tester (the core, with features mixed).

**How it showed.** A table of 5 MB grew to 335 MB behind one open transaction, and then every topic refused writes. `status` named no cause.

**Cause.** [The same fix for retention](open-transaction-fills-disks.md) counted only expired chunks, and a compacted topic has none.

**Fix.** Chunks that would be due for a pass, and have waited behind a transaction for 5 s, count in the same way. `status` shows that compaction is
paused, and at which offset.

**Cost.** On a disk that is filling, a live transaction of over 5 s can be aborted, even if cleaning would free nothing.

**Test.** `TransactionStoriesTest.aTransactionThatHoldsUpCompactionIsShownAndAbortedOnceDisksNeedTheRoom`.

**Afterwards.** A second tester filled one disk of three, and every transaction of over 7 s was aborted for no gain. Now most members must be short of room,
and a pass must be able to run.

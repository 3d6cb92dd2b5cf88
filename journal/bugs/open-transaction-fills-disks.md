# A crashed producer's transaction suspended retention until the disks were full

**Found by** a model tester (transactions with retention).

**How it showed.** A topic with `retention.bytes` of 10 MB grew to 335 MB behind one open transaction. Its writes, and those of other topics, were
then refused.

**Cause.** Retention stops at the stable offset, so that no commit is partial, and nothing bounded what it kept. A transaction's timeout may be an
hour.

**Fix.** Once a disk that holds the partition is filling, the leader has the coordinator abort each transaction that keeps over 64 MiB of expired
records, or over 256 KiB if the disk is low. The request is a field of `Resolve`, which an older coordinator ignores. Two other rules were rejected.
Expiring the transaction's records would let it commit without them. Aborting as soon as they expire would keep any transaction that outlasts its
topic's retention from ever committing, with room to spare.

**Cost.** On such a disk, a live transaction can be aborted before its timeout, and its producer is fenced.

**Test.** `TransactionStoriesTest.aTransactionThatKeepsExpiredRecordsIsAbortedOnceDisksNeedTheRoom`.

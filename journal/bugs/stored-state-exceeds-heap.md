# A node that already held more than its heap could carry did not start

**Found by** a model developer, who started this release on folders on which the earlier build had died. Those folders
are fixed. State that is itself larger than the heap is open.

**How it showed.** With heaps of 256 MiB, the folders of [a full partition](full-partition-kills-checkpoint.md) lost
one of three nodes to `OutOfMemoryError` again, and those of [wide subscriptions](group-budget-undercounts.md) two.

**Cause.** Limits refuse only growth, and the earlier build let in more. But neither state was too large to hold.

- The full partition takes 57 MB. A snapshot copied every commit before it was encoded. Its receiver held it as pieces,
  as one array and as objects, all while it built the state and wrote a checkpoint of that.
- The 75 groups take 10 MB in the log, and some 50 times that in Kafka's objects. A node built them all at once.

**Fix.** A snapshot that is only to be encoded points at the commits (`snapshotToEncode`). A receiver lets go of pieces
and array before it installs. A node loads group shards only while its coordinators take under a third of its heap
(`GroupBudget`). The others stay in the log, and are loaded as members expire or leave. They can be moved meanwhile.

**What failed.** Leaving the array to the JVM's view of what is live was not enough: an emptied node still died, and its
heap dump had the array and the pieces. Decoding now returns before the message is delivered.

**Cost.** All groups of a shard that waits get `COORDINATOR_LOAD_IN_PROGRESS`, for as long as the members that fill the
heap stay. Large shards that a node takes over together load a few at a time.

**Still open.** Offsets, producers and partitions that exceed the heap by themselves, as after it was lowered. They are
acknowledged, so none may be dropped, and the fold reads them at every entry. They would have to be paged from the disk,
which was not attempted. [A move](move-kills-smaller-target.md) no longer brings that about.

Such a node used to die with a bare `OutOfMemoryError`. Its replay now notices when a full collection leaves the heap nearly full, folds
nothing more, weighs the rest of the journal, and exits with the heap that it needs (`ReplayHeap`). The figure is an estimate, of twice the
state. A node whose state takes over three quarters of its heap starts, and logs the same advice. Each check can cost a start one full
collection, and only if the heap is that full. State that comes from peers, or one checkpoint that is too large to read, still ends in the bare error.

**Tests.** `SmallHeapIT.aNodeServesWithMoreGroupsInItsLogThanItCanLoad` and
`CommitTableTest.aSnapshotToEncodeHasEveryCommitAndNoCopyOfThem`.
`SmallHeapIT.aNodeWhoseStateDoesNotFitNamesAHeapThatWillDo` starts the node with the named heap, and reads every offset back.
`SmallHeapIT.aNodeStartsWithMoreStateThanItsLimitsWouldLetIn` is expected to fail.

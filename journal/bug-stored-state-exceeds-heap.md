# A node that already holds more than its heap can carry does not start

**Found by** a model developer, who started this release on folders on which the earlier build had died. It is open.

**How it shows.** The folders of [due-together-fills-heap](bug-due-together-fills-heap.md) and of costly regular
expressions start and serve with the same heap. With heaps of 256 MiB, those of
[a full partition](bug-full-partition-kills-checkpoint.md) lost one of three nodes to `OutOfMemoryError` again, and those
of [wide subscriptions](bug-group-budget-undercounts.md) two.

**Cause.** Limits refuse only growth. Partitions, offsets, producers and groups are all in the heap, and the earlier
build let in more than fits. A lowered heap does the same, and nothing compares the heaps of a move's two clusters.

**Why it is open.** The state is acknowledged, so a node may not drop it. It would have to be paged from the disk.

**Test.** `SmallHeapIT.aNodeStartsWithMoreStateThanItsLimitsWouldLetIn`, which is expected to fail.

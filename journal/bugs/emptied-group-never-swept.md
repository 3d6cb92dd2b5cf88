# A group whose offsets had been deleted was never swept

**Found by** a model tester (groups).

**How it showed.** Ten groups stayed listed after OffsetDelete had removed their only offsets.

**Cause.** The sweep went by the topics on which a group had ever committed.

**Fix.** It reads the partitions of each group without members until it finds an offset, one read at a time. A group
with none is deleted, unless it was written meanwhile. That needs no mark, so it also finds what earlier builds left.

**Cost.** Usually one read for each dormant group every 10 minutes.

**Test.** `GroupAdminTest.theSweepDeletesAGroupOnceItsLastOffsetIsDeleted` and
`theSweepSparesACommitThatCrossesItsReads`.

# Deleting `origin` made a folder that was ever restored a lost disk

**Found by** the model tester who checked the detection of restores, on real processes. Two nodes had been restored and repaired,
one at a time. Later the stopped cluster's folders were copied in place, and `origin` was deleted as the manual says. No partition
had a quorum.

**Cause.** That file also held the restore id, which is part of the id by which legs name the disk.

**Fix.** The id got a file of its own, and [then](restored-cluster-cannot-go-back.md) became the disk's only id.

**Test.** `RealFilesTest.aCopyWithoutItsOriginIsTheSameDiskThoughThatWasOnceRestored`.

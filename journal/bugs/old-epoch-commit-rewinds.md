# A repeated commit rewound the offset once its member's epoch had risen

**Found by** a model tester (open leads).

**How it showed.** After a failover a KIP-848 member had 500 acknowledged at epoch 3, and its repeat of 200 at epoch 2
was then stored.

**Cause.** The guard against repeats compares committers, and a committer was a hash of member and epoch. Under KIP-848
a member keeps its partitions, and may commit, across epochs.

**Fix.** The coordinator hashes the member with the stored commit's epoch to see whether that was its own. A commit of
an old epoch never replaces its member's commit of a later one. A lower offset of a later epoch, which is how a library
repeats a commit that it builds anew, is stamped with the stored epoch while the guard lasts, so that the partition
refuses it.

**Cost.** For the guard's 10 s, a KIP-848 member's seek back now waits or is refused in a new epoch too.

**Test.** `MemberEpochTest.aRepeatedCommitDoesNotRewindThoughTheEpochHasRisen`.

**Not taken.** Leaving the epoch out of the hash: during a rolling upgrade, old and new coordinators would no longer
know each other's committers, and the guard would be off at every change between them.

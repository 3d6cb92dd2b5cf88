# A cluster that was restored from backups served its old state

A known issue, shown on real processes by the model tester whose part was recovery. All three nodes were restored. They
served the old records, and gave lost offsets to new ones.

**Cause.** A backup has the bytes that a power loss would have left, and the disk's id. So all members together were a
quorum.

**Fix.** A disk that is known to be restored counts as lost. The rules for lost disks then do the rest: peers repair a
minority, more stop the partition, `status` says why, and `recover` goes on from the best copy after a gap.

| Evidence | Use |
|---|---|
| No tool copies a file's time of birth | `Origin` notes it. A copy that lies where the original did gets another id |
| The operator knows | An empty file named `restored` has the same effect |
| A node that kept running, in a linked cluster or as a member, has seen the journal further on | It tells the restarted node (`JournalWitness`). A leg with most members told holds no election. Each tells of its journal twice a second, and a node that is told [writes that down](restart-forgets-turned-back-disk.md) |
| A client's leader epoch | None beyond refusing that client. It counts leaders, not writes, and any client could stop a cluster with it |

**Cost.** Two restored members of three now wait for `recover`. They used to follow the third, which may have lagged. So does
a cluster whose folders were all copied back in place with nothing lost, unless `origin` is deleted. Members that restart together
wait up to 2 s each for any node that is down.

**What cannot be detected**, if no such node is in reach. A volume's snapshot keeps the times, and is what a power loss at that instant leaves. A copy on
another disk is what a move to new machines leaves. After both, a cluster must start by itself, and every input of every node
is the same.

**Tests.** `RealFilesTest.aCopyThatTakesAFoldersPlaceIsAnotherDiskToLegs`,
`RecoveryStoriesTest.aClusterThatKnowsItIsRestoredWaitsForARecoveryWhichKeepsTheBackupsRecords`,
`soDoesOneThatANodeWhichStayedUpHasSeenFurtherOn`, and for what is left
`aClusterThatIsRestoredFromBackupsUsesNoOffsetAgain`, which is expected to fail. The fault suite deletes `origin` from what
it restores, so that its restores stay undetected. The simulator's `restore` runs leave it.

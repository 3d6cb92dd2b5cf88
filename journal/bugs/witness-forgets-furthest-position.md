# A witness forgot how far a restored disk had once been

**Found by** models, by reading: the crash by the developer who fixed [the restart](restart-forgets-turned-back-disk.md), and the later
snapshots as a tester's lead. Two members of three came back from snapshots and were told so. The partition stopped. It then served again,
and gave acknowledged offsets to new records, after any of these:

- They crashed before they had saved what they were told.
- The operator tried later snapshots, which were still behind the lost disks.
- They ran on empty disks first, and on the snapshots only afterwards.

**Cause.** A witness kept one position for a peer, and replaced it with that of each run that was admitted. It had to: a restored node
stays behind its old position for long, and would have been told again at each restart.

**Fix.** A witness keeps the highest position of each disk, and never lowers it. A node that is told adds a lead to all positions that it
tells from then on, which puts them past the old. The lead is saved in one write with what it was told. So a later run has both, or
starts far behind and is told again.

**What failed.** On paper, a witness that judges each new run by its start. A late message of an earlier run would make it accuse a sound disk.

**Cost.** `turn-back` has one more field. If a node has run on a snapshot, its true disk is then behind too, and counts as restored.

**What is left.** A run that no witness reaches is not found out, and it may write past the old position.

**Tests.** `RecoveryStoriesTest.norDoesACrashThatComesBeforeTheNodesHaveSavedWhatTheyWereTold`, `norDoLaterSnapshotsThatAreTriedNext` and
`norDoSnapshotsThatAreTriedAfterEmptyDisks`. The first deletes the file to stand for the crash, and so did the run on real processes.

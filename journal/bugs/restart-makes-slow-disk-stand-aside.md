# One node's restart made another stand aside, where all disks were slow

**Found by** a model, in a story of an upgrade on overloaded disks.

**How it showed.** Seven seconds after the first node restarted, the upgrade halted with "node 13 is down". Nothing had failed.
An upgrade on real machines once halted with the same words, but it is not known whether for this reason.

**Cause.** A node whose disk stalls stands aside, unless most of its neighbours' disks are as slow. A neighbour that had just started had timed no sync, and so
counted as one with a quick disk.

**Fix.** Only neighbours that serve are compared (`DiskWatch.hasStalledAlone`). It has no known cost.

**Test.** `UpgradeStoriesTest.disksThatAllStallTakeNoNodeAwayWhileAnotherRestarts`.

**Left.** The first story, whose syncs took 15 to 30 s, then passed its restart and halted in the next step, with another node down. That was not traced.
An upgrade no longer drains a node among such disks.

# A test's consumer left its group during its own lookup of offsets

**Found by** `GroupAdoptionIT.groupsRebalanceThroughTheReleaseAndOutliveAKafkaThatIsLostBeforeItIsRetired`, on starved cores.

**How it showed.** A Java consumer threw `StaleMemberEpochException` in 3 of 4 runs, once under Kafka's own coordinator.

**Cause.** The test was wrong. A poll starts a lookup of the position, which Java repeats after `STALE_MEMBER_EPOCH`, but only as a member.
The test's visitor left before that lookup ended. Its log showed Java give up for that reason, and Java keeps such an error for the next poll.

**Fix.** The visitor awaits its position before it leaves (`RisingCommits`). Every exception still fails the test.

**Test.** That one then passed in 3 of 3 runs, on the same starved cores.

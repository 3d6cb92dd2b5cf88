# A full member that had missed no record made its partition renew without end

**Found by** a new story of compaction, in which no pass began. It was not tried on real processes.

**How it showed.** One entry that stored nothing, such as a `Cut`, was followed by 14,189 handoffs in 90 s.

**Cause.** A leader renews its leg once a full member has skipped an entry, so that the hole shows as degraded. Any entry counted. With no hole the release came
at once, and the member skipped that `Release` too.

**Fix.** Only entries that store records count (`FullDisks.leavesAHole`).

**Wrong guesses.** That the pass hung in a read, and that the story's time was too short. The story's 10 s of CPU were the clue.

**Test.** `CompactionSafetyStoriesTest.theFullMemberKeepsWhatItHadUntilItHasRoomForTheRest` failed by it. `noPassLeavesOutAMemberThatMinInSyncReplicasNeeds` counts the renewals.

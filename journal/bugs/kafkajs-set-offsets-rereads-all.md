# After kafkajs's setOffsets, a group read its other partitions again at each stop

**Found by** a model tester of groups, who had [the count of look-ups](go-start-at-end-skips.md) to break.

**How it showed.** `admin.setOffsets` set partition 1. The group committed nothing, and read 500 records of partition 0, which had an older one. After SIGTERM to its leader it got all 500 again, and none on 659b7cb5.

**Cause.** kafkajs sets offsets by joining the group, so they look like a member's commits. A commit of any generation lifted the limit of 100 replayed records.

**Fix.** That part is undone. As in 659b7cb5, an earlier generation's commit lifts the limit only where the partition was empty when this one began. There the story still repeats records:
a node cannot tell that group from a paused one that commits, which would otherwise skip.

**Cost.** As in 659b7cb5, a member that began at the end of older records skips if over 100 have come there, and its generation has no commit on the topic. The shard's entry has a new field, which earlier releases ignore.

**Tests.** `StartingPointTest.aCommitOfAnEarlierGenerationDoesNotSendItFarBackToAnEnd`, which reverses an earlier test's expectation, and `aCommitOfAnEarlierGenerationShowsThatItHasNotReadALogThatWasEmpty`.

**Still open.** A group with no commit but a reset's skips too if it was paused, and over 100 records have come to a partition that was empty. Its start is certain there, but not whether it has read on:
a group that never commits sends its coordinator the same requests. It is told the truth, that it has no commit. Lifting the limit was built twice, and each time such a group read everything again at each stop.
Only a note of each fetch that outlives the leader could tell them apart, and that was not built.

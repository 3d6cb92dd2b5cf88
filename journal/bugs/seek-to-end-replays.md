# A drain took a member that had sought to the end back to its generation's start

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md).

**Found by** a model tester, who had [the fix for paused members](paused-member-skips.md) to break. No release had it.

**How it showed.** A kafkajs member read and committed 100 records, and skipped 50 by a seek to the end. Its coordinator was drained before the next record came,
and it got all 150.

**Cause.** kafkajs seeks by committing -1. The partition then had no commit, so the rejoin was given the end that was logged as the generation began.

**Fix.** A member's negative commit voids that partition's start, and the OffsetFetch that follows logs a new one (`StartingPoints.onSeekToEnd`).
Giving no start after such a commit was rejected: many applications begin with that seek, and would skip again if they were paused.

**Cost.** Two writes to the group's shard for a seek to the end.

**Test.** `StartingPointTest.eachSeekToTheEndIsANewStart`.

# One clock that was far behind refused valid scheduled messages

**Found by** the model tester who checked a record against the promises.

**How it showed.** A node's clock fell back two years. It answered `INVALID_RECORD` to every scheduled batch, and to the retry of a stored one.

**Cause.** The port judged the limit of 366 days by its own clock, before anybody had asked the producer table.

**Fix.** The port only marks the batch (`Records.too_far`). The leader acknowledges a retry first, and refuses the batch only if most members'
clocks agree.

**Cost.** A time beyond the limit is taken if the port's clock is ahead by the excess. A leader of an earlier release
[took it too](upgrade-takes-time-beyond-limit.md), at first.

**Test.** `PastRecordStoriesTest.aTimeIsTooFarAheadOnlyIfMostClocksFindItSo` and
`ScheduledTest.leavesItToTheLeadersClocksToRefuseATimeThatIsTooFarAhead`.

# A fast clock admits a message that is scheduled too far ahead

**Open. Found by** a model tester of wrong clocks.

**How it showed.** With the leader's clock alone 40 days ahead, a message for 400 days ahead was acknowledged, in 2 of 2 runs. With right clocks it got `INVALID_RECORD`.

**Cause.** `ScheduleSplitter` marks a batch as too far ahead by its own node's clock. `ScheduledDelivery.settleTimes` can clear that mark by the members' clocks, but never sets it.

**Fix left to try.** Have the leader judge the latest due time against `MemberClocks.appendMs`, whatever the port found.

**Test.** `PastRecordStoriesTest.aTimeIsTooFarAheadThoughThePortsFastClockFindsItNearEnough` shows it.

# A fast clock admitted a message that is scheduled too far ahead

**Found by** a model tester of wrong clocks.

**How it showed.** With the leader's clock alone 40 days ahead, a message for 400 days ahead was acknowledged, in 2 of 2 runs. With right clocks it got `INVALID_RECORD`.

**Cause.** `ScheduleSplitter` marks a batch as too far ahead by its own node's clock. `ScheduledDelivery.settleTimes` can clear that mark by the members' clocks, but never sets it.

**Fix.** The leader judges the latest due time by the members' clocks, whatever the port found (`ScheduleHorizon`). The port still marks a batch, for a leader of the last release.

**Test.** `PastRecordStoriesTest.aTimeIsTooFarAheadThoughThePortsFastClockFindsItNearEnough`.

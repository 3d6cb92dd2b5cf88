# A follower's clock stamped records, and the stamp stuck

**Found by** a model tester of the core.

**How it showed.** One follower was paused, and the other's clock was a day ahead for a second. Records with `LogAppendTime` got that time for the rest of the term, and searches by time went wrong.

**Cause.** Clients were given the date for retention, which takes the later of two clocks on purpose. And timestamps never fell within a term.

**Fix.** `MemberClocks.timestampMs` gives the leader's own time, unless most of the members that are up contradict it. It stands still for at most 1 s when clocks are set back. Markers get the same time.

**Cost.** Timestamps can fall within a term when clocks do.

**Tests.** `ClockStoriesTest.aFollowersClockStampsNothingWhileTheOtherIsDown` and `timestampsFollowClocksThatAreSetRight`.

# A drain makes a lagging Sarama member drop the offsets that it keeps elsewhere

**Open.** **Found by** a model tester, who had [the fix for paused members](bug-paused-member-skips.md) to break. It came with that fix.

**How it showed.** A member never committed, set its offset in `Setup`, and had `OffsetOldest` as its fallback. It had worked on one fetch for over a minute
when a drain made it rejoin. It had read from 1000 to 1684, and went on from 0.

**Cause.** With no recent fetch it has no place, so it is told its generation's start for the end. Sarama takes any later offset for out of range.

**Why it is open.** A member that starts at the end, and is stuck on its first record, sends the same requests. It needs that start, or it skips all that it had queued.
Records twice are the lesser harm. A member with a commit on the partition, however old, is told the true end.

**Test.** `RejoinTest.aLaggingSaramaMemberIsToldNoEndBelowTheOffsetThatItKeepsElsewhere` is expected to fail.

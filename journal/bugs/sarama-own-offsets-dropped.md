# A drain makes a lagging Sarama member drop the offsets that it keeps elsewhere

**Fixed since.** ListOffsets [always gives the true end](../forced-rejoins.md). What follows is how it stood before.

**Found by** a model tester, who had [the fix for paused members](paused-member-skips.md) to break. It came with that fix.

**How it showed.** A member never committed, set its offset in `Setup`, and had `OffsetOldest` as its fallback. It had worked on one fetch for over a minute
when a drain made it rejoin. It had read from 1000 to 1684, and went on from 0.

**Cause.** With no recent fetch it has no place, so it is told its generation's start for the end. Sarama takes any later offset for out of range.

**Why it is open.** A member that starts at the end, and is stuck on its first record, sends the same requests. It needs that start, or it skips all that it had queued.
Records twice are the lesser harm. A member with a commit on the partition, however old, is told the true end.

**No answer serves both.** Sarama asks for the end and then the start, whatever its offset is (`chooseStartingOffset`). Let both members have begun at the end, 1000, and have
been handed the same records since. One needs an end of 1000, and the other one of at least 1684. Only their next requests differ, and neither way to use that is sound:

- *Give the true end, and refuse a fetch from exactly there.* That is an error to the application, for every member that starts at the end, and ends its session.
- *Give the start, and give it again as the log's start when Sarama falls back.* Its second pair of look-ups is that of an application which asks for both ends before it reads from
  the oldest record. That one would skip the whole log.

Noting who began elsewhere than at the end would mend some cases. But a new leader knows a member only by its name, which by default all Sarama clients of a host share, so a paused namesake would skip.

**Test.** `RejoinTest.aLaggingSaramaMemberIsToldNoEndBelowTheOffsetThatItKeepsElsewhere` is expected to fail.

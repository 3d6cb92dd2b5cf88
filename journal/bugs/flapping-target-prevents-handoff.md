# A busy partition never moved onto slow disks

**Found by** `MoveStoriesTest.aPartitionWhoseWritesNeverPauseIsMovedOntoSlowDisks`, once an unrelated timer had shifted its schedule.

**How it showed.** The partition was still shadowing after 30 s. Its laps took 0.4 to 4.4 s.

**Cause.** A handoff accepts longer laps as time passes. But a target node dropped out for half a second every 6 s or so, and each time that clock
began again.

**Fix.** Up to 10 s of the time that one plan has waited still count.

**Cost.** After an outage of a planned node, a seal can come after a lap of about a second, and writes wait that long.

**Test.** That story.

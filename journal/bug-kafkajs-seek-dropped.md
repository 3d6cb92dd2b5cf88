# kafkajs drops a seek back just after it has had to rejoin

**Open.** **Found by** a model tester, who had [the fix for rejoins](bug-move-skips-uncommitted-partitions.md) to break.

**How it showed.** A drain made a member rejoin, and a second later it sought to offset 0. It read on from 89, and its application
was told nothing. With the last release it stopped for good instead.

**Cause.** kafkajs commits a seek, and [the guard](late-commits.md) refuses a lower offset for 10 s after a change. Its code makes
kafkajs rejoin and read its commit again, and by then it has forgotten the seek.

**Why it is open.** The seek's commit is byte for byte a repeat of an old one, and kafkajs sends those too. A retriable code would let
both through once the guard ends, and so rewind offsets. That was reasoned, and not run.

**Test.** `LateRequestTest.aMemberSeeksBackJustAfterAChangeOfCoordinator` is expected to fail, for the same refusal.

# A frozen machine woke, and carried out admin requests that had timed out

**Found by** a model tester, on real processes.

**How it showed.** A node's process was stopped for 15 s, and its address took no packets. Kept librdkafka admin clients sent it resets and deletions, and timed out.
Some seconds after it woke, it deleted a topic that had been created anew, and replaced newer commits, in 3 of 4 rounds.

**Cause.** The port dated a request by when it reached the machine. These had waited in their clients' kernels, which sent them again only after the stall.
librdkafka keeps its socket when a call times out, so [the probe](held-back-change.md) was answered too.

**Fix.** The first bytes that an older connection brings after a stall, and those right behind them, count as having lain through it (`Arrivals`). That holds for as long
as TCP may still be repeating them: twice the stall's length, up to 2 minutes, and 10 s more. No round of 4 then changed anything.

**What was rejected.** Closing all older connections after a stall, which fails calls of libraries that overlook a close. And doubting a connection for as long as it lasts,
which would refuse a kept client's change minutes after a short pause.

**Cost.** In that time a kept admin client's first change at that node gets `NOT_CONTROLLER`, though it may be new. Java repeats it by itself.

**Test.** `LateChangesTest.soIsOneThatFollowsAStallOnAnOlderConnection`.

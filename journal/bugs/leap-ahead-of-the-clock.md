# A leap ran ahead of the clock, and the next resumed below it

**Found by** models, by reading [the leaps by the clock](second-restore-reuses-offsets.md). Both cases give lost offsets to new records.

| Case | Cause | Fix |
|---|---|---|
| A realm recovers, goes back a release, recovers with that, is upgraded, and within days loses every copy of a partition | The earlier release adds up to n + 1 times 10^12 in its n-th leap. That is days of the clock, but the route showed only 256 s | A route names the leg of its last leap by the clock. Each leap since then counts for the most that it can have added, and the catalog notes that time |
| Two leaps come in one second, or the second by clocks a little behind. Then the cluster goes back to a backup | A clock that was not past the last leap was taken to be wrong, so the time leapt by 2.3 days. No backup knows of that | Within a minute, the time goes on by one second |

**What failed.** On paper, telling the earlier release's leap by the leader epoch, which it raises by 1,000. Elections do that too.

**Cost.** One more field in a route, which no fold reads and earlier releases pass on.

**What is left.** After a leap by an earlier release, or by clocks that were over a minute behind, offsets are days ahead of the clock. If
every disk then goes back to before it, nothing knows. No rule by the clock can help, as that release adds to whatever the rule gave.

**Tests.** `RecoveryStoriesTest.aLeapPassesOneThatAnEarlierReleaseHasPutAheadOfTheClock` and `andAfterOneWhoseClocksHadNotPassedTheLast`.
`orOneThatAnEarlierReleaseHasMadeWithinDays` is expected to fail.

# A second recovery from the same backup uses the same offsets

**Found by** a model tester, on real processes. **It is still open.** A cluster went back to one backup twice, with `recover`
each time. Both resumed at 10^12, and a consumer skipped 50 new records. Producer ids were given out twice too.

**Cause.** A leap follows from the leg's number, and the highest so far is in the catalog, which goes back with the backup. The
second recovery has the same disks and the same order as the first. Only the clock differs.

**What I considered, and did not build.**

| Option | Verdict |
|---|---|
| Count leaps by the clock | The n-th leap is to n(n+1)/2 times 10^12, which allows some 4,000 in all: one a day for eleven years. Epochs and topic numbers leap in step, in 32 bits |
| Add the time to the offset, within its step | That passes only a partition of under 1,000 records a second, and legs, epochs and ids still collide |
| Start at the time times 1,000 | A later recovery with no copy must pass it, so every leap would rest on clocks, where now none does |
| Leap at random | It lands below the first as often as above |

The operator has the missing fact, and can make the cluster leap once more. The manual says how.

**Tests.** `RecoveryStoriesTest.aSecondRecoveryFromTheSameBackupPassesTheFirst`, which is expected to fail, and
`itDoesIfItIsRepeatedOnceForTheRecoveryThatTheBackupLacks`.

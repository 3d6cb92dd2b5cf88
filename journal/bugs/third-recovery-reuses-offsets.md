# A third recovery used lost offsets again

**Found by** the model tester whose part was recovery. Two recoveries went on at 10^12 and 3 * 10^12. A third, with no
copy, went on at 3 * 10^12 again, so a consumer skipped as many records as it had read.

**Cause.** The next offset was the sum of the copy's end and the leg's leaps. With no copy the first part was zero.

**Fix.** `Leaps.resumeOffset` depends on the leg alone, and `abandon` uses it too. The n-th leap goes to n(n+1)/2 times
10^12. A plain n would not pass what earlier releases have given out. Every survivor may have forgotten a leg, so a
command ends only once the catalog has the highest. That is a config of the group shards' topic, which changes no fold.

**Cost.** The mark is for the whole realm, so a partition's first gap can end at a higher multiple than 1. Offsets last
for about 4,000 recoveries. A leap by an earlier build is marked only when `recover --accept-loss` or `abandon` next runs.

**Test.** `RecoveryStoriesTest.aRecoveryWithNoCopyPassesEveryEarlierOne`.

# Abandon started a partition at offsets that a recovery had given out

**Found by** the model tester whose part was recovery. After `recover`, a partition wrote at 10^12. When its cluster was lost,
`abandon` started it there again, and consumers skipped records.

**Cause.** It rounded up the route's seal offset, which lies before the gap.

**Fix and cost** are [those of the third recovery](third-recovery-reuses-offsets.md). I first marked only data
partitions. The test then showed a group shard's leg being used twice, so shards are marked too.

**Test.** `AbandonStoriesTest.aPartitionThatLosesEverythingPassesARecoveryThatNoSurvivorKnowsOf`.

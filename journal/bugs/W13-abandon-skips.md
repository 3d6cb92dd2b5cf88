# Abandon gave lost offsets to new records

A known issue, shown on real processes by the model tester whose part was recovery. A consumer that had read 100 lost
records skipped the first 100 new ones.

**Cause.** `abandon` leapt the index, the leg and the epoch, but not the offsets.

**Fix.** At feature level 4 it leaves the same gaps as `recover`, and lets idempotent producers go on as that does.

**Cost.** Lag looks huge until a group has crossed the gap. Two optional fields in the order, which earlier builds ignore.

Below level 4 it first raises the level, as `recover` does, and its list says so. Earlier builds then no longer start, and
an upgrade that is under way must be cancelled.

A node of 0.1.0 cannot read a log with gaps. While one survived, offsets were still used again. Now `abandon` changes nothing, and names the
nodes to upgrade. If only the lost nodes are that old, and the survivors have a move of their own, that move must end first.

**What is left.** [A cluster that is only cut off](abandon-of-a-cut-off-cluster.md) has its own page.

**Test.** `AbandonStoriesTest.aConsumerThatHadReadLostRecordsMissesNoNewOne`,
`survivorsThatKnowNoGapsMustFirstBeUpgraded`, `theLevelIsRaisedForAGapIfEverySurvivorSupportsIt`, and `LossesAreListed` in every seed that
abandons a cluster.

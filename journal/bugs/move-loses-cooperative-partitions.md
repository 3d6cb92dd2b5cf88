# A planned move in mid-rebalance cost cooperative members their partitions

**Found by** a model tester of this round.

**How it showed.** Members' `commitSync` threw, and all their partitions went to `onPartitionsLost`.

**Cause.** [That of the orphaned partitions](downgrade-then-move-orphans-partitions.md): the next coordinator had
the generation before, and answered `ILLEGAL_GENERATION`.

**Fix.** The roster has the generation before the joins are answered. The next coordinator says `REBALANCE_IN_PROGRESS`,
and takes commits meanwhile.

**Cost.** See there.

**Test.** `RosterTest.afterEveryOperationACoordinatorLoadedFromTheLogAnswersAlike`.

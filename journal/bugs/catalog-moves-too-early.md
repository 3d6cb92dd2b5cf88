# The catalog could move before the partitions of a busy source

**Found by** a model developer, by reading, and then shown in the simulator.

**How it showed.** The catalog was planned while partitions of [the busiest source](congested-source-slows-move.md) were still held back. After a
cancel at that point, new topics would start on the target.

**Cause.** Those partitions wait in a queue of their own, which the catalog passed.

**Fix.** It joins that queue at the end (`Mover`). The order is one of plans: a partition that is slow to hand over, or has no leader, can still be later.

**Test.** `SlowNodeStoriesTest.theCatalogIsStillPlannedLast`.

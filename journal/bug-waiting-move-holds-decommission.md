# A move that waited for a drained target held up a decommission on its source

**Found by** the simulator's random seeds, in one of 400.

**How it showed.** A target node was drained while some partitions were shadowing, and the target had no other node for
them. `decommission` of a source node then waited until that one was undrained, though the source had nodes to spare.

**Cause.** Such a plan cannot be sealed, and stays until the target can make another. A repair replaces it, but the
reseating of a leaving node passed over every partition that had a plan.

**Fix.** The reseating replaces it too (`Reassigner`). The move plans the partition again later.

**What failed.** The first fix passed a story with one partition, and did nothing on real processes with 56. The
waiting plans also counted as copies under way, which left no room for any other.

**Cost.** With `--copy-first`, that partition's copies are made again.

**Test.** `DrainStoriesTest.aMoveThatWaitsForADrainedTargetHoldsUpNoDecommissionOnItsSource`, which failed before.

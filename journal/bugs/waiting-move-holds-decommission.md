# A move that waited for a drained target held up a decommission on its source

**Found by** the simulator's random seeds, in one of 400.

**How it showed.** A target node was drained while some partitions were shadowing, and the target had no other node for
them. `decommission` of a source node then waited until that one was undrained, though the source had nodes to spare.

**Cause.** Such a plan cannot be sealed, and stays until the target can make another. A repair replaces it, but the
reseating of a leaving node passed over every partition that had a plan.

**Fix.** The reseating replaces it too (`Reassigner`). The move plans the partition again later. Such plans no
longer count as copies under way either, as 16 of them would leave room for no other.

**Cost.** With `--copy-first`, that partition's copies are made again. The seats' history is still copied at the move's
`--copy-rate`.

**Test.** `DrainStoriesTest.aMoveThatWaitsForADrainedTargetHoldsUpNoDecommissionOnItsSource`, which failed before.
On real processes, with 56 partitions shadowing, the command gave up after 40 s before, and now takes 4 s.

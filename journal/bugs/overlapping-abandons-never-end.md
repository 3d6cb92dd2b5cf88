# Overlapping runs of `abandon` at one node never ended

**Found by** seed 2065594 on 72e12da5. Nothing was lost.

**Cause.** A round's claim voids the orders of the round before. The lowest node's claim has priority, but that did not order two rounds of the same node.
With the catalog lost, a round waited 2 s for group shards that had no leader. By then another had claimed, so no round ever restarted the catalog.

**Fix.** A node runs one acting round of `abandon` or `recover` at a time, and tells the next to wait (`RoundGate`).

**What is left.** Priority between nodes lasts 5 s. Two operators at different nodes can still displace each other while rounds take longer than that, until one stops.

**Test.** `AbandonStoriesTest.runsThatOverlapAtOneNodeEnd`.

# Verdicts of slowness cascaded

**Found by** the [runs on many machines](../northwind.md).

**How it showed.** With no fault, a node whose network was full was judged slow. Its leaders went to four heirs, whose networks filled, and they were judged in turn. Writes waited up to 56 s.

**Cause.** Inherited load excused a peer only if its loop was busy, and those loops were half idle. Only a judge that was itself a neighbour of the slow node knew of the inheritance.

**Fix.** A node says in its state that it has a slow neighbour. While it does, waits on its link count for nothing against it. A loop that gets no CPU, or a disk that takes 400 ms, still does.

**Cost.** Of two neighbours whose networks really are bad, only the first is relieved. A verdict moves all of a node's leaders to its few heirs, as only members can lead without a copy. The balancer then passes the excess on: among 18 simulated nodes with 60 leaders each, the busiest heir had 92 after a second and 71 after two. `inALargeClusterItsFewHeirsPassTheExcessOn` pins that. [A shared shortage of CPU](crowded-nodes-judge-each-other.md) was another cause of cascades.

**Test.** `SlowNodeStoriesTest.norForANetworkThatThisLoadFills`, which failed before. The runs on many machines were not repeated, so that this ends the cascade seen there is an inference.

**A wrong guess.** The first story made all heirs late together, and passed without the fix: a peer is late only beside the others.

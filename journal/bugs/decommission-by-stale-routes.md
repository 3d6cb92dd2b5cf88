# Nodes were decommissioned by routes that were out of date

**Found by.** A model tester, whose part was "recovery", on real processes. Seed 8051457 of the simulator had failed for
the same reason.

**How it showed.** Asked through a node that had been paused, `decommission` removed two nodes that held the majority of
16 partitions. In the seed, a node that had been cut off approved a removal by its old route of the control partition.

**Cause.** A route was believed if the leader that it named was up. That node had merely handed the partition on, and
the new leader, who alone tells the route, was down.

**Fix.** Every route must be confirmed by its leader in [the census](last-copy-called-safe.md). That leader must
have the catalog in which the nodes are leaving, and then seals no plan that would seat them (`Handoff`), which also
shuts out a plan that is still on its way.

**Cost.** A decommission waits while any partition has no leader that the asked node reaches.

**Test.** `SafetyStoriesTest.nodesAreNotRemovedByRoutesThatTheirLeadersHaveLeftBehind`. The seed itself takes another
course after any change, so the story stands for it.

**What failed.** The first story passed on the old code: a surviving member led one of the partitions and retold its
route.

**The present story does not guard it either.** It passes with the census taken out, as its stale node has the new routes by then. Two attempts to mend it failed.

# With one link down, a node kept consumers whose coordinator it could not reach

**Found by** a model tester (promise record).

**How it showed.** The node named itself coordinator, and answered `COORDINATOR_LOAD_IN_PROGRESS` for as long as the cut
lasted.

**Cause.** A node stands in for a leader that it finds down, which suits a failover, and did so without end. So did a
deposed node with an old route.

**Fix.** Once requests have found no coordinator for 3.5 s under one route, the node answers `NOT_COORDINATOR`. It then
names the leader, and every 10 s another of the shard's members, but never itself.

Meanwhile requests go round the broken link, through another node. That alone would not do, as a KIP-848 member can
join only at its coordinator.

**Cost.** During a failover of over 3.5 s, clients look their coordinator up again.

**Test.** `OutOfReachTest`, and `ConsumerStoriesTest.aGroupRequestGoesRoundABrokenLinkToItsCoordinator`.

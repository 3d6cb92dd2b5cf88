# A node that was added during a cut never served, yet led partitions

**Found by** a model tester, with random faults under load.

**How it showed.** A ninth node joined a cluster while the catalog's cluster was cut off. A minute after the cut it had
no catalog and no Kafka port, and led three partitions, which no client could use.

**Cause.** Its seeds named only the nodes that they heard just then. A node with eight links asks no more, and leaves the
rest to the catalog, which knew nothing of it. The balancer, for its part, took any admitted node for a fit leader.

**Fix.** Seeds also name the nodes that are down (`Introductions`). A node that has yet to serve is given no seats or
leaders by the balancer, is the last choice as a new leg's leader, and hands on what it wins by election (`Handoff`).

**What failed.** At first it handed on only when a route or a link changed. The model tester that reviewed the fix paused
a leader for 1.5 s just after the node had joined, and what the node won then stayed stopped. So a node that has not served
10 s after its admission looks again each second (`Replicas`).

**Cost.** What it wins in those 10 s waits for the rest of them.

**Test.** `PeersTest.aNewcomerIsAlsoToldOfNodesThatAreDown` and `JoiningStoriesTest`, which failed before. The tester's
script now passes.

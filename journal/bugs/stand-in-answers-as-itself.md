# Admin calls went wrong on a listener that some nodes lack

**Found by** a model tester (listeners and logins).

**How it showed.** DescribeProducers failed for 7 of 20 partitions, 100 transactions were listed as 406, and three of five nodes' log folders named
another node's partitions.

**Cause.** A node that lacks the listener is advertised at a stand-in's address, which answered as itself.

**Fix.** A node with no replica asks the leader for its producers, for an operator's abort too. A stand-in refuses DescribeLogDirs. By reading, a
stranded client's listings lacked the groups of the cluster that it cannot reach, and now have them.

**Cost.** A stand-in does not describe its own disk on that listener either.

**Test.** `MarkerStoriesTest.aNodeWithNoReplicaAsksTheLeaderForTheProducers` and `AdminTest.aStandInPassesNoDiskOffAsAnotherNodes`.

**What cannot be fixed.** Neither listing names a broker, so a stand-in cannot tell which node is meant. The first fix took the node from ApiVersions
v5, and asked that node for its disk and its transactions. It was built and then removed: Java 4.4's admin client never fills in that field, as its
`MetadataUpdater` gives no cluster id. Leaving such nodes out of Metadata would hang every call to a leader, since Java's listing and its own refresh
send the same request. Answering only one of several like requests would drop entries for two clients with one id. So transactions are still listed
more than once. `AdminTest.aStandInDescribesTheDiskOfTheNodeThatWasDialled` is expected to fail.

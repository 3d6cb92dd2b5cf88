# Many DescribeProducers at once filled a node's heap

**Found by** a model tester (limits on small heaps).

**How it showed.** 200 requests about a partition with 40,000 producers ended two of three nodes.

**Cause.** One answer was bounded, but no room counted those that were being built.

**Fix.** They take turns with the other listings, as do ListConfigResources and ListPartitionReassignments. These and ElectLeaders also wait while
clients have too much unread. ElectLeaders is no listing, as it waits for elections, and would keep large fetches from their room meanwhile.

**Test.** `ReadRoomTest.listingsTakeTurns`.

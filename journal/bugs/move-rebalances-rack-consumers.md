# A move rebalances a Java group with `client.rack`

**Open. Found by** a model tester of zone reads.

**How it showed.** A classic Java 4.4 consumer with `client.rack` rebalanced at each of 24 handoffs to a cluster whose zones had other names.
With equal names, a replication factor of 2 gave 10 rebalances, and a rolling restart one.

**Cause.** Java's group leader rejoins whenever the set of racks of a partition's replicas changes in Metadata (KIP-881).

**Why it is open.** Only racks that never change would prevent that, which means none, or false ones. A Metadata request does not say whether its client
has a rack, or even consumes, and a consumer's first one comes before its join. So every Java client would lose the zones, and with them assignment by rack.
That was judged from the library's source, and not built.

**Test.** `KnownClientFailuresTest.aMoveLeavesTheRacksOfAPartitionAsTheyWere` shows it.

# A move rebalances a Java group with `client.rack`

**Found by** a model tester of zone reads.

**How it showed.** A classic Java 4.4 consumer with `client.rack` rebalanced at each of 24 handoffs to a cluster whose zones had other names.
With equal names, a replication factor of 2 gave 10 rebalances, and a rolling restart one.

**Cause.** Java's group leader rejoins whenever the set of racks of a partition's replicas changes in Metadata (KIP-881).

**Fix.** Only racks that never change prevent that, so Metadata gives Java consumers none (`ShownRacks`). Reads within a zone need only node ids. A leader hint would bring a node's rack back,
so a Java consumer gets hints without endpoints. The group then did not rebalance in that move, nor with a factor of 2, nor as Java 3.9 with a client id of its own.

Leaving racks out only for members that have joined with one was not built. Their first Metadata comes before the join, and the change would itself be a rebalance.

Nor was a rule that shows true racks. Java compares each partition's set of racks, so a move to zones of other names must change it at least once. One change for a whole move would need false lists of replicas, and is still a rebalance.
Showing racks only while every partition is in every zone would help no assignor, as all consumers are then equally near.

**librdkafka does the same**, at its periodic refresh, which is every 5 minutes by default. With one each second, three groups of version 2.14 each rebalanced 4 times in a move to other zones, and 7 to 9 times in a rolling restart.
[Listing former holders](../replicas-in-sync.md) made that 5 times in the move, and spreads the changes over the whole copy. A consumer's request looks like a producer's or an admin client's, so from level 11 librdkafka gets racks only if it asks for no topics.
Its assignors then cannot go by rack, `describe_topics` shows none, and a group with `client.rack` rebalances once when the level rises. The same move and restart then gave no rebalance.

**What remains.** A producer without `producer` in its client id is told no racks on a connection that has carried no batch, as its request is a consumer's.
With `partitioner.rack.aware`, one sent about 30 of 950 records to other zones.
A consumer that forbids automatic topics asks as an admin client does, so it is known only by `consumer` in its client id, as in the default ones of Java, Streams and Connect.
Racks are still shown below level 10 and in an adoption, as earlier releases and Kafka show them. A group with `client.rack` rebalances when that ends, and once if it starts at a retired Kafka's brokers.

**Cost.** Java's classic assignors and Kafka Streams cannot assign by rack, so more reads cross zones where a partition is not in all of them. One that is sent to an unknown node first refreshes its metadata.

**Tests.** `ZoneReadsTest.aMoveChangesNoRackThatAJavaConsumerKnows`, and the two after it.

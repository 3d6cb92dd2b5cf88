# Recreating a topic failed or hung its open transactions

**Found by** a model tester of clients. On Kafka 4.4 they carried on.

**How it showed.** Without KIP-890, the transaction's next write got `INVALID_TXN_STATE`. Java 3.9 and kafkajs had to abort, kafka-python hung, and so at times did librdkafka.

**Cause.** Clients add a partition to a transaction once, by its name. The coordinator keeps topics' numbers, so the new partition was not enrolled, and had no `Begin`.

**Fix.** When a recreated topic refuses such a batch, the port asks the coordinator. That enrols the partition if the open transaction has one with the same index in an older topic that is gone. The port then writes the `Begin`, and the batch again.
It needs no new feature level, as an earlier build's coordinator refuses as before.

**Rejected.** Going by the topic's former producers. They leave out one that had added the partition and not yet written.

**Cost.** The catalog does not keep which name a deleted number had. So a transaction with any deleted topic can be given a recreated one that its producer writes to without adding it.
What it wrote to the deleted topic goes with that.

**Tests.** `EnrolmentStoriesTest.anOpenTransactionGoesOnInARecreatedTopic` and the two after it. The simulator's checker first had to learn that a deleted topic's records are in no log.

# Small segments broke the way back to Kafka

**Found by** a model that checked Baton's assumptions against Kafka's source.

**How it showed.** With `segment.bytes` of 1 MiB and `replica.fetch.max.bytes` of 10 MiB, all brokers marked a held partition as failed. The status said "Going back: instant", and `move back` never ended.

**Cause.** A follower appends a partition's whole answer at once, and refuses more than a segment. Kafka's leaders read from one segment, and Baton gave up to 4 MiB.

**Fix.** An answer is cut to the topic's segment size. Until Kafka is retired, a larger batch is refused with Kafka's error. `status` and `move status` name held partitions whose replicas on Kafka have lagged for 5 s (`StandbyLag`).

**What remains.** If the size is lowered below a batch that a broker has yet to fetch, the broker gives the partition up, as on Kafka alone. Raise it, and restart the broker.

**Tests.** `StandbyPortTest.anAnswerFitsOneOfTheBrokersSegments`, `AdoptedLeadersTest.aBatchMustFitASegmentUntilKafkaIsRetired` and `ImporterTest.brokersThatStopFetchingAHeldPartitionAreNamed`.

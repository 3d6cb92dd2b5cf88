# Before `retire`, writes to a recreated topic went to the deleted one

**Found by** a model tester of adoption.

**How it showed.** A topic was deleted and created again. Baton acknowledged about 10 more writes into the old one with no fault, and 900 while it was cut from the controller for 6 s.

**Cause.** The old topic took writes until the envoy had deleted it from the catalog.

**Fix.** The answer to a write, a deletion of records, or a commit or read of an offset waits until Kafka has said, after the request came, that it still has the topic's id (`KafkaTopicChecks`).
Requests share a check, which runs while they are stored. The controller is asked, after 100 ms most brokers (`TopicSearch`), and after 250 ms other nodes.

**Cost.** Until `retire`, an acknowledgement takes at least a round trip to the controller, and up to half a millisecond for each node of the realm more. Adopted partitions use no `data.threads`.
**With all of Kafka out of reach, released partitions now stop too**, until it is back or abandoned. Their writes time out after 10 s, and are then refused.

**Rejected.** Extending the write lease to `retire`, as first proposed. Kafka does not wait for that lease to end, so 8 s of writes could still be lost.

**What remains.** Brokers that are cut from the controller together with Baton vouch for a deleted topic, as they would go on serving one of their own.

**Measured** once each, with librdkafka at 100 writes a second. The worst wait was 0.2 s with the controller frozen, and 0.6 s with a released leader cut from all of Kafka.

**Test.** `AdoptionStoriesTest.aWriteIsNotAcknowledgedOnceKafkaHasDeletedItsTopic` and `writesGoOnWhileAnyNodeReachesKafkaAndResumeWhenItIsBack`, and `TopicSearchTest`.

**A test that changed.** `GroupAdoptionIT` demanded that released partitions take writes with all of Kafka killed. Baton cannot tell that from a Kafka that deletes topics behind a cut,
so the test now runs `abandon kafka` first. On starved cores it passed once, and twice failed before the kill with Java's `StaleMemberEpochException`. One of those was in the hold, under Kafka's own coordinator. That was [a fault of the test](visitor-leaves-during-lookup.md).

**A failed try.** The first version always needed most brokers, and `AdoptionRemediesIT` showed a held partition stop though its only Kafka replica was up. All of a topic's replicas on Kafka [now suffice too](dead-brokers-outvote-survivor.md).

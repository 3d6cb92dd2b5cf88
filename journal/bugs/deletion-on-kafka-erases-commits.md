# Deleting a held topic on Kafka erased its commits on Baton

**Found by** a model tester, with no fault.

**How it showed.** Baton kept the records, but a group that had not moved yet lost its offset. With the topic created again, it got the new topic's.

**Cause.** Kafka drops a deleted topic's offsets and names topics only by name there. Baton replaced its copy with whatever Kafka had.

**Fix.** The copy stays once Kafka is known to have deleted the topic. Until then it changes only after the partition's leader has reached that very topic in Kafka.

**Left.** An offset that Baton had never read goes with Kafka's topic, and one that it read earlier is as old as that.

**Tests.** `SourceGateTest.commitsOutliveATopicThatKafkaDeletesAndCreatesAgain`.

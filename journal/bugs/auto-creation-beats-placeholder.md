# A retired Kafka auto-creates a new topic before its placeholder

**Found by** a model tester of adoption.

**How it showed.** After `retire`, topics of 6 partitions were created on Baton, and used at once through Kafka's addresses. Kafka 3.9.1 made 7 of 10 with one partition, and 4.4.0 1 of 4.
In one, 34 of 40 keys were split, and `kcat -e` gave 46 of 80 records. With a wait of 2 s, none of 10 was wrong.

**Cause.** CreateTopics is answered before `TopicAnnouncer` has made the placeholder, so the client's Metadata creates the topic in Kafka, without the mark. `RetiredTopics` neither extends nor deletes such a topic.

**Fix.** CreateTopics and CreatePartitions are answered once Kafka describes the topic, or after 3 s. If Kafka has made it first all the same, with no replica on a broker, the envoy marks and extends it.

**Cost.** Those requests wait for the envoy's next turn while a retired Kafka runs. In the tester's case on 3.9.1, none of 10 topics was then wrong.

**Tests.** `AdoptedLeadersTest.aNewTopicIsAcknowledgedOnceARetiredKafkaDescribesIt`, and `RetiredTopicsTest.aNewTopicThatKafkaAutoCreatedFirstIsMended`.

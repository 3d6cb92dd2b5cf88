# A retired Kafka auto-creates a new topic before its placeholder

**Open. Found by** a model tester of adoption.

**How it showed.** After `retire`, topics of 6 partitions were created on Baton, and used at once through Kafka's addresses. Kafka 3.9.1 made 7 of 10 with one partition, and 4.4.0 1 of 4.
In one, 34 of 40 keys were split, and `kcat -e` gave 46 of 80 records. With a wait of 2 s, none of 10 was wrong.

**Cause.** CreateTopics is answered before `TopicAnnouncer` has made the placeholder, so the client's Metadata creates the topic in Kafka, without the mark. `RetiredTopics` neither extends nor deletes such a topic.

**Fix left to try.** Hold that answer until the placeholder exists, for a bounded time. Take an unmarked topic for a placeholder if it has a catalog topic's name and no replica on a broker.

**Test.** `RetiredTopicsTest.aNewTopicThatKafkaAutoCreatedFirstIsMended` shows it.

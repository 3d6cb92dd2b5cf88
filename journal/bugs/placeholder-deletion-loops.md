# A retired Kafka's clients kept recreating a topic that was too large

**Found by** a model tester of adoption.

**How it showed.** With `num.partitions=6`, and a new topic of 2 on Baton, Kafka created it 38 times in 20 s, and 421 of 517 short-lived producers
failed.

**Cause.** The envoy deleted the topic, and created the right one only 250 ms later. Any Metadata request in between won.

**Fix.** The creation goes straight behind the deletion, on its connection, and the topic is not marked first (`TopicRequests`).

**Test.** `RetiredTopicsTest.aTopicThatKafkaAutoCreatedTooLargeIsReplacedInOneTurn`.

**Still open, with no test.** In the rerun Kafka made the topic twice, and 2 of 1,844 producers failed, having seen the first. Kafka's brokers make
that one by themselves, and `auto.create.topics.enable` cannot be changed while they run.

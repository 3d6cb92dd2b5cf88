# The Go libraries could not commit in a topic that had once been recreated

**Found by** a model tester, who had [an earlier fix](recreated-topic-equal-epochs.md) to break. No release had this bug.

**How it showed.** A topic was deleted and created again, with no client running. kafka-go's `Client.OffsetCommit` and Sarama's
`AlterConsumerGroupOffsets` then got `INVALID_COMMIT_OFFSET_SIZE` for good.

**Cause.** An epoch below the topic's first was taken for a position in the deleted topic. These libraries send Go's zero value
when they are given no epoch, and kafka-go has no way to give one.

**Fix.** In a recreated topic, their 0 is stored as no epoch. That covers every library that awaits a commit's answer, as
kafka-go's `Client` does not name itself. Java's and librdkafka's 0 is a real epoch, and is still refused.

**Cost.** A Go consumer that runs while its topic is recreated can commit its old position if that had epoch 0, as on Kafka.
An optional field between nodes.

**Test.** `CommitTest.inARecreatedTopicAnEpochOfZeroIsNoneIfItMayBeADefault`.

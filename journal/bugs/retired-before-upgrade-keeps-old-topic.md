# A Kafka that was retired before the upgrade keeps deleted topics

**Found by** a model tester of adoption.

**How it showed.** Kafka was retired on 7a67c960 and left running. After the upgrade, a topic of 1 partition was deleted and created with 4. Kafka still named 1, and 31 of 40 keys went to the wrong one, in 2 of 2 runs.

**Cause.** `RetiredTopics.isExpected` looks for a key of each topic in `last_digests`. That release recorded none, and the catalog takes no digests once Kafka is retired.

**Fix.** With digests of the old form, a topic is expected if it has no replica on a broker, and each partition has had an election, as a cut is. The tester's case then named 4 of 4 partitions.

**Cost.** In such a realm, an empty topic that a client made at a retired broker is deleted, and no longer reported, once all its leaders have changed.

**Test.** `RetiredTopicsTest.aTopicThatWasRetiredAtLevel9IsDeletedInKafkaToo`.

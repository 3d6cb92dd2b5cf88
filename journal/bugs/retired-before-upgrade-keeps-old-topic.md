# A Kafka that was retired before the upgrade keeps deleted topics

**Open. Found by** a model tester of adoption.

**How it showed.** Kafka was retired on 7a67c960 and left running. After the upgrade, a topic of 1 partition was deleted and created with 4. Kafka still named 1, and 31 of 40 keys went to the wrong one, in 2 of 2 runs.

**Cause.** `RetiredTopics.isExpected` looks for a key of each topic in `last_digests`. That release recorded none, and the catalog takes no digests once Kafka is retired.

**Fix left to try.** With digests of the old form, count a topic as expected if it has no replica on a broker. Or record the new digests once, while the old ones still match.

**Test.** `RetiredTopicsTest.aTopicThatWasRetiredAtLevel9IsDeletedInKafkaToo` shows it.

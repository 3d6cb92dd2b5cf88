# A consumer skipped a recreated topic's records if the leader epochs were equal

**Found by** the rerun of [an earlier fix](recreated-topic-stalls-librdkafka.md) with no move, where 4 of 8 librdkafka consumers skipped, and on Kafka 2.

**Cause.** Every partition began at epoch 0. A position in the deleted topic then passed for one in the new topic, once that was long enough.

**Fix.** The purge tells the catalog the deleted topic's highest epoch, and a new topic of that name starts above it (`first_epoch`). A fetch with a lower
epoch is fenced, that epoch is said to end where the log starts, and a commit of it is refused. That is the protocol's own way with a truncated log, so it needs
nothing of a library but that it validates its position. None of the 8 skipped.

Groups that start from the earliest offset had read 50 records of each partition. The topic came back with 30 and with 150, while they ran or stood still. One run of each of the four:

| Runs that skipped or stalled | Baton | Kafka 4.4 |
|---|---|---|
| Java 4.4, with either protocol, and 2.8 | 0 of 12 | 7 |
| librdkafka 2.14 | 0 of 4 | 1 |
| librdkafka 1.9 | 1 | 1 |
| kafka-python | 3 | 3 |
| kafkajs | 1 | 0 |
| Sarama 1.50 | 2 | 2 |
| kafka-go | 4 | 4 |

kafkajs is a race on both: in ten more runs it skipped 4 times on Baton, and 7 times on Kafka.

**What remains.** Libraries that send or validate no epoch. Their fetch is byte for byte that of a consumer of the new topic, and may come by a new connection, so no node can refuse it:
`EpochlessConsumerTest` is expected to fail. kafka-go stalls as on Kafka, as it answers "out of range" by waiting for its offset.

**What failed.** A prototype made a group rebalance when its topic was recreated, and refused the old generation's commits. A node knows neither whether a member has already
reset by itself, nor where it starts. So this mended two cases and harmed two others. Paused at offset 50, with 150 records in the new topic, in one run each:

| Skipped, doubled | Now | With the rebalance |
|---|---|---|
| kafka-python, from the earliest | 50, 0 | 0, 100 |
| librdkafka 1.9, from the earliest | 50, 0 | 0, 0 |
| kafkajs, from the earliest | 0, 0 | 0, 150 |
| librdkafka 1.9, from the latest, which is its default | 50, 0 | 150, 0 |
| kafka-python and kafkajs, from the latest | 50 and 150, 0 | The same |

Starting the new topic above the old one's end would reach every library, but applications rely on a new topic's starting at 0.

Below feature level 5 all builds must start at 0:
`RecreatedTopicStoriesTest.belowLevel5TheirEpochsDifferToo` is expected to fail.

**Cost.** A field in the catalog, and up to 1,000 more deleted names there. Such a consumer reads the new topic from its start whatever its `auto.offset.reset`, unless
that forbids resets. An offset that is copied into a recreated topic with a lower epoch is refused.

**Tests.** `RecreatedTopicStoriesTest.aPositionInTheDeletedTopicIsNotStoredInTheNewOne`, which again needs no idempotent producer, and
`LibrariesTest.anEpochBelowTheTopicsFirstGetsNoRecordsAndEndsAtTheStart`.

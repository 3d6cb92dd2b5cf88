# A running librdkafka consumer stopped, or skipped, when its topic was created anew

**Found by** a model tester (the changes to groups).

**How it showed.** After three moves, a topic was deleted and created again under librdkafka 2.14. Its consumers read none
of the later records, and got no error. In some partitions they first read on from their old position.

**Cause.** librdkafka keeps a partition's leader epoch when the topic's id changes, and ignores Metadata with a lower one.
So it never validated its position, and repeated a fetch that [is refused](recreated-topic-silently-skipped.md). The skip
came from a follower, which for 2 s served a later epoch as a change that it had yet to hear of.

**Fix.** No node gives records to a fetch whose epoch it has not reached. librdkafka gets a leader hint with no epoch, which
erases its own, and then one with the true epoch, which makes it validate (`EpochErasures`). If its position is of an epoch
that the partition never had, it is told that this ends where the log starts. Any node whose route the barrier confirms may say so.

An idempotent producer stopped too, as it ignored the hints of the node that it took for the leader. From 10 s after a change they have no epoch.

| Consumers of eight that skipped or stalled | Epochs raised | Epochs at 0 |
|---|---|---|
| Kafka 4.4, raised by restarts | 7 | 2 |
| Before, raised by moves | 8 | |
| Now | 0 | 4 |

**What failed.** Answering "no end", as to Java. librdkafka logs a reset, but ignores one to the position at which it last
started. `OFFSET_OUT_OF_RANGE` with the first hint was rejected: a member also has the old epoch for a partition that it is given later,
with a sound commit, and would lose its place.

**What was as on Kafka,** until [epochs started higher](recreated-topic-equal-epochs.md). With equal epochs nothing tells the topics apart, so a consumer skips if the new topic passes its position
before it looks. That is the right column, and a race but for the paused consumer. By their sources, librdkafka up to 2.6 ignores the
first hint, and kafka-go answers "out of range" by waiting for its offset.

**Cost.** Such a consumer pauses for about a second, and reads the new topic from its start whatever its `auto.offset.reset`, unless that is `error`.

**Tests.** `LibrariesTest.librdkafkaHasAWayOnFromTheEpochOfADeletedTopic`, and the three after it.

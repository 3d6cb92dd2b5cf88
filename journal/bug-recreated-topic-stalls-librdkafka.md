# A running librdkafka consumer stops, or skips, when its topic is created anew

**Found by** a model tester (the changes to groups). **It is open.**

**How it showed.** After three moves, a topic was deleted and created again under librdkafka 2.14 groups. They read none
of its later records, and got no error. In some partitions they first read on from their old position, and so skipped
the records before it. The last release skipped likewise, but did not stop. Restarting the consumer should mend the stop,
as the epoch is only in its memory.

**Cause.** librdkafka keeps a partition's leader epoch when the topic's id changes, and ignores Metadata with a lower one.
So it never validates its position, and repeats a fetch that
[is now refused](bug-recreated-topic-silently-skipped.md). By its source it does the same on Kafka, where epochs rise less
often. The skip comes from a follower, which for 2 s takes a later epoch for a change that it has yet to hear of.

**What failed.** A leader hint with epoch -1 makes librdkafka forget its epoch, and a second hint makes it validate. With
both, and no records from followers, every later record arrived. But it logged a reset to the beginning and then fetched
from its old position, so the stop became a silent skip, which is worse. It seems to ignore a reset to the position at
which it last started.

**What may work.** `OFFSET_OUT_OF_RANGE` together with the first hint. Only a leader that has passed a barrier may say
that, or a consumer that is merely ahead of a deposed leader would lose its place.

**Tests**, both expected to fail: `LibrariesTest.librdkafkaHasAWayOnFromTheEpochOfADeletedTopic` and
`aFollowerDoesNotReadOnFromAPositionInADeletedTopic`.

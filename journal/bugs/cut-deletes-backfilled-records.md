# The cut deleted a backfill that Kafka still served

**Found by** a model tester of adoption.

**How it showed.** 1,000 records had just been appended with timestamps two days old, before a present one. Under a retention of a day, the cut deleted them on both sides.

**Cause.** Imported chunks are dated by their timestamps, and close whenever those jump. Kafka goes by the newest timestamp of a far larger segment.

**Fix.** An imported chunk is as young as any that can share a segment with it, by `segment.bytes` and `segment.ms` (`KafkaSegments`). `min.compaction.lag.ms` had the same mistake.
The leader applies this, so it needs no level, and covers earlier copies.

**Not built.** Dating all records by their copy is simpler, but doubles a topic's size for a whole retention, which can fill the disks.

**Cost.** A partition can keep about one segment more, for one retention after its cut. A backfill with no newer record in reach expires at the cut, as Kafka's own rule has it.

**Tests.** `AdoptionStoriesTest.aBackfillLastsAsLongAsItsSegmentMayOnKafka` and `AdoptedWindowTest.aBackfillKeepsItsLagWhileKafkasSegmentMayBeYoung`.

# After a move, aiokafka was told an end that was a minute old

**Found by** a model tester (clients).

**How it showed.** With `read_committed`, `end_offsets()` gave 10 while the consumer's own position was 1,000.

**Cause.** [kafkajs's places](move-skips-uncommitted-partitions.md) went to every look-up of a client that names no library and speaks the same versions.

**Fix.** A place is given only after a member has rejoined and been told that it has no commit. aiokafka has none at all: it is known by its versions.

**Cost.** None.

**Test.** `RejoinTest.aiokafkaGetsTheTrueEnd`.

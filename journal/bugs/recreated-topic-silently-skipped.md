# A running consumer skipped the first records of a recreated topic

**Found by** the model tester of public reports.

**How it showed.** A Java consumer at offset 100 and epoch 1 read on from offset 100 of a new topic of the same name.
On Kafka it resets.

**Cause.** OffsetForLeaderEpoch was hidden from Java and librdkafka, and said that any epoch ends where the log does.

**Fix.** It is offered to them. An epoch above the partition's own has no end, which only the leader says, after a
barrier. Java and librdkafka are told no end for other epochs either that could lie before their position: they would
go on from there and skip, where the fetch that follows makes them reset. As on Kafka, a consumer cannot tell two
topics apart if the new one has reached both its epoch and its offset.

A fetch that names such an epoch gets `UNKNOWN_LEADER_EPOCH`, as on Kafka, in case it comes before the refresh.

**Cost.** One round trip for those consumers at each change of leader.

**Test.** `LibrariesTest.anEpochThatThePartitionHasNeverHadHasNoEnd`, and its neighbours.

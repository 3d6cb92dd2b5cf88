# One refused record stalled librdkafka's next transaction for 10 s

**Found by** a model tester of clients. Kafka took 1 s or less.

**How it showed.** After a refused record and an abort, the next transaction stood open for 10 s before it failed, and held up `read_committed` consumers.

**Cause.** librdkafka skips the refused sequences, and recovers only when told of the gap. It was [told at once](oversize-records-stall-producer.md) only above epoch 0, but a transactional producer keeps its epoch.

**Fix.** In a transaction it is told at once in any epoch. The rerun took 0.4 s. Alone, this would have spread [another bug](recreated-topic-kills-librdkafka.md) to epoch 0, so that was fixed with it.

**Rejected.** Going by the partition's logged refusals. Those that the port makes alone, as for an ACL, are not logged.

**Cost.** None is known.

**Test.** `SequenceGapsTest.atOnceBehindARefusedBatchOfATransactionInTheFirstEpoch`.

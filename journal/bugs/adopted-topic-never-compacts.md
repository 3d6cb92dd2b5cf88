# A topic that Kafka had compacted was never compacted again

**Found by** a model tester of adoption.

**How it showed.** Every pass failed with "would keep other records than the leader did".

**Cause.** Kafka's cleaner keeps a batch's last offset. Baton kept such a batch's bytes, but ended it at its last record, and offsets are counted back from the end.

**Fix.** A batch that loses nothing ends where its header says (`BatchCleaner`). The second member's check had kept the wrong offsets from being stored.

**Cost.** None.

**Tests.** `CleanerWorkerTest.aBatchWhoseLastRecordKafkaHasRemovedKeepsItsOffsets`, and `AdoptedLogsIT` on real Kafka.

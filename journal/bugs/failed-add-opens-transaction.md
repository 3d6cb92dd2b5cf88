# A failed AddPartitionsToTxn still opens a transaction

**Found by** a model tester, by reading.

**How it showed.** While a partition has no leader, AddPartitionsToTxn gets a retriable error, and the transaction is open all the same. By its source, kafkajs then sends no EndTxn.
If it begins no other transaction within the timeout, it is fenced. No record is at risk.

**Cause.** The coordinator logs the enrolment while it sends `Begin`. That may have arrived though its answer has not, so the partition is owed a marker.

**Fix.** The row notes that every request to open the transaction has failed. Its timeout then does not run, and starts at the next enrolment, which takes the transaction over.
Nothing is aborted behind the producer's back, so no record can be lost. If a client writes all the same, its partition says so in its next question to the coordinator, and the timeout applies again.

**Cost.** One more entry in the shard for each failed try. Such a transaction is listed as `Ongoing` for up to 7 days, as long as an idle id is kept. It has no records, so it holds up no consumer.

**Weighed, and not built.** An abort in the same epoch after each failed try. A node repeats the request every 10 ms, and each abort owes the unreachable partition a marker.
After 16 of those the producer could not use other partitions either. Writing `Begin` before the enrolment would cost every old client's transaction another sync.
A timeout could keep the epoch if no enrolment was ever acknowledged. But a client that wrote all the same would then lose those records in silence, and commit the rest.

**Tests.** `TransactionTest.aFailedAddPartitionsFencesNoIdleProducer` and `aTransactionThatItsProducerUsesTimesOutDespiteAFailedAdd`.

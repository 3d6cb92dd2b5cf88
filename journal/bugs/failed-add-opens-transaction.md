# A failed AddPartitionsToTxn still opens a transaction

**Found by** a model tester, by reading.

**How it showed.** While a partition has no leader, AddPartitionsToTxn gets a retriable error, and the transaction is open all the same. By its source, kafkajs then sends no EndTxn.
If it begins no other transaction within the timeout, it is fenced. No record is at risk.

**Cause.** The coordinator logs the enrolment while it sends `Begin`. That may have arrived though its answer has not, so the partition is owed a marker.

**Fix.** The row notes that every request to open the transaction has failed. The next enrolment takes it over, with a new timeout.
If none comes, it is aborted at its timeout, and the producer keeps its epoch if every partition answers its marker with "it had written nothing here". Otherwise the epoch rises, so a client
that wrote in spite of the error cannot commit the rest. A first fix suspended the timeout instead, and left such a transaction `Ongoing` for up to 7 days.

**Cost.** One more entry in the shard for each failed try. From the timeout until all those partitions have answered, the producer can begin no transaction.
It is fenced after all if a marker's answer is lost, or comes from an earlier release.

**Weighed, and not built.** An abort in the same epoch after each failed try. A node repeats the request every 10 ms, and each abort owes the unreachable partition a marker.
After 16 of those the producer could not use other partitions either. Writing `Begin` before the enrolment would cost every old client's transaction another sync.

**Tests.** `TransactionTest.aFailedAddPartitionsFencesNoIdleProducer`, `aProducerThatHasWrittenUnnoticedAfterAFailedAddCommitsNoRest` and `aTransactionThatItsProducerUsesTimesOutDespiteAFailedAdd`.

# Status did not say why `read_committed` consumers waited

**Found** in the known issues, and taken up by a model.

**How it showed.** A transaction stayed open, as while its coordinator was out of reach. `baton status` listed nothing for its partitions.

**Cause.** Only a partition's leader knew of it.

**Fix.** The leader announces the transaction at its stable offset once the coordinator has left a question unanswered for 5 s, or once it has stood there for 70 s (`StuckTransactions`).
Status gives each cause its own remedy. A node announces at most 16 partitions, and none for a transaction that is copied from Kafka.

**Test.** `StuckTransactionStoriesTest`.

# kafkajs lost records of a transaction that it did again after an abort

**Found by** a model tester of clients. Kafka 4.4 lost the same records.

**How it showed.** One send had 12 good records and one that was too large. After the abort, the next transaction sent the 12 again and committed. `read_committed` got 9.

**Cause.** kafkajs takes back the sequences of every partition of a failed request. Each new batch matched an aborted one, and was acknowledged as its retry.

**Fix.** [Only a batch of the open transaction vouches for a retry](purged-send-swallows-next.md). In the rerun all 12 got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and nothing was acknowledged.

**Cost.** kafkajs cannot start a new epoch, so the application must replace that producer, as after any failed send. Storing the batch under its used sequence would spare that, and was not tried.

**Test.** `TransactionFoldTest.onlyABatchOfTheOpenTransactionVouchesForARetry`.

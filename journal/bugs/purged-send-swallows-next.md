# After an abort, librdkafka's next record was acknowledged and not stored

**Found by** a model tester's ledger, once in two runs with 4,772 transfers and 20 faults. Another then showed it in every run, by breaking a connection between a stored send and its answer. Kafka 4.4 lost that record too.

**What the client recorded.** A node was paused for 2 s as a move began.

1. librdkafka 2.14.1 sent a record. Its TxnOffsetCommit then failed with `_DESTROY_BROKER`, which it gives when a node leaves Metadata.
2. The application aborted. The send failed with `_PURGE_QUEUE`, though the record was stored, at offset 1069.
3. The next transaction's record for that partition was acknowledged with offset 1069, and its commit succeeded.
4. No consumer got that record, even with `read_uncommitted`. The transaction's other two records were read.

**Cause.** librdkafka keeps its epoch at an abort, and gives the sequences of purged messages to the next ones. kafkajs does so after any failed send.
A job that is done again has the same keys and values, so the partition took its batch for a retry. Nothing asked which transaction had the first copy.

**Fix.** While an old client's transaction is open in a partition, only that transaction's batches vouch for a retry (`LateBatches`). Any other used sequence is out of sequence.
librdkafka would end its producer at that code, so it gets `UNKNOWN_PRODUCER_ID`, at which it aborts and starts a new epoch. With stock 2.14, the job's next try then committed.
A leader confirms its term before it acknowledges a transactional retry, since a deposed one has not heard of the abort.

**Wrong guess.** Comparing the records would do. Baton did so already.

**Cost.** One more abort, and a quorum's round trip for a retry. kafkajs cannot start an epoch, and must be restarted. Below level 10 a partition does not note a transaction's first sequence,
so the rule holds only until one of its batches is stored.

**Tests.** `TransactionFoldTest.onlyABatchOfTheOpenTransactionVouchesForARetry`, `LateBatchStoriesTest.anAbortedBatchDoesNotVouchForTheNextWithItsSequence` and
`MarkerStoriesTest.aLeaderThatMayHaveMissedAnAbortAcknowledgesNoRetry`. The simulator's librdkafka and kafkajs now abort in this way.

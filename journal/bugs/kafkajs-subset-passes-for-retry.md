# A part of kafkajs's late offsets passed for their retry

**Found by** a model tester of the fixes for transactions and reads.

**How it showed.** An aborted transaction's offsets for two partitions arrived in the next one, which then sent the same offset for one of them. Both
committed, for 4 of 10 stock producers in each of 2 runs.

**Cause.** [The count of requests](aborted-offset-joins-next-transaction.md) spared any request whose offsets were all held already.

**Fix.** A retry must have all that the transaction holds of one earlier request. None of 10 then committed the late offset (one run).

**Tried first.** All that it holds for the group. Just after an abort, the retry of a second `sendOffsets` for other partitions then got `INVALID_TXN_STATE`.

**Tests.** In `LateTransactionRequestTest`, `aPartOfItsLateOffsetsIsNoRetryOfThem` and `andRetryASecondRequestThatIsForOtherPartitionsThanItsFirst`.

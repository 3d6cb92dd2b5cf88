# An upgrade can cost kafkajs an abort

**Found by** a model tester of the fixes for transactions and reads.

**How it shows.** In a rolling upgrade from 659b7cb5, a sound transaction with two `sendOffsets` got `INVALID_TXN_STATE`, in 3 runs of 5. Doing it again succeeded.

**Cause,** by reading. The old coordinator had not [counted](aborted-offset-joins-next-transaction.md) its first AddOffsetsToTxn.

**Fix.** The row notes the last request that was counted. An earlier release changes the last request and not that note, so the count is used only while the two are equal, and have been since the transaction began.

**Rejected.** Trusting only a count from the coordinator's own term. It needs no field, but every change of coordinator would let a late offset through.

**Cost.** A transaction that an earlier release has had a part in is not counted.

**Test.** `LateTransactionRequestTest.itsOffsetsAreNotRefusedByACountThatAnEarlierReleaseLeftShort`.

# An upgrade can cost kafkajs an abort

**Open, with no attempt and no test yet. Found by** a model tester of the fixes for transactions and reads.

**How it shows.** In a rolling upgrade from 659b7cb5, a sound transaction with two `sendOffsets` got `INVALID_TXN_STATE`, in 3 runs of 5. Doing it again succeeded.

**Cause,** by reading. The old coordinator had not [counted](aborted-offset-joins-next-transaction.md) its first AddOffsetsToTxn. The count stays, as the bug that it ends skips input.

# A plain batch with another producer's id shuts that producer out

**Open. Found by** a model that read the code.

**How it showed.** It has not been tried on a running realm. It is another form of [the refused batch that fenced a transaction](refused-batch-fences-other-transaction.md).

**Cause.** An idempotent batch outside a transaction goes past no coordinator, and its partition takes any higher epoch for its producer id. The id's owner then has too low an epoch there.

**Fix left to try.** Give transactional ids producer ids that a partition can tell from others, and refuse those in plain batches. To protect plain producers too, bind each id to the user that asked for it.

**Test.** `TransactionFoldTest.aPlainBatchWithItsIdDoesNotFenceATransactionalProducer` shows it in the fold.

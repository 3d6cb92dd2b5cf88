# A plain batch with another producer's id shuts that producer out

**Partly fixed. Found by** a model that read the code.

**How it showed.** It has not been tried on a running realm. It is another form of [the refused batch that fenced a transaction](refused-batch-fences-other-transaction.md).

**Cause.** An idempotent batch outside a transaction goes past no coordinator, and its partition takes any higher epoch for its producer id. The id's owner then has too low an epoch there.

**Fix.** From level 10, a plain batch cannot raise the epoch of a producer that has written there in a transaction. If it came first, its epoch gives way to that of the transaction, which a coordinator has enrolled.

**Rejected.** A mark in transactional producers' ids, as the ids that exist would lack it.

**What remains.** An idempotent producer raises its own epoch, so another's batch looks the same. A partition could note each id's first user, but the other user could come first.
The id would have to name its user, and has no bits to spare. A plain batch in a transactional producer's own epoch still costs it one abort, and a borrower that has a transactional batch refused before the owner's first still shuts it out.

**Tests.** In `TransactionFoldTest`, `aPlainBatchWithItsIdDoesNotFenceATransactionalProducer` and `norDoesOneThatComesBeforeItsFirst`. `norDoesItFenceAnIdempotentProducer` is expected to fail.

**Built, run and taken back.** A lower epoch could take an idempotent producer's row back. The open test then passed, but a new epoch no longer shut out the old one's late copies
(`ProducerTableTest.aNewEpochStartsAtZeroAndOnlyThenShutsOutTheOld`).

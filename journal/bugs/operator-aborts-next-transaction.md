# An operator's abort could hit the next transaction

**Found by** a model that read the code.

**Cause.** `kafka-transactions abort --start-offset` describes the partition's producers, and then sends only an id and an epoch. Before KIP-890 the next transaction has the same.
If the first ended in between, a healthy producer was fenced, and the tool reported success for a transaction that may have committed.

**Fix.** A connection remembers the 16 oldest open transactions of the partition that it last described (`ShownTransactions`). If that producer has another open by now, the abort gets `INVALID_TXN_STATE`.

**Rejected.** Giving the transaction's number out as its coordinator's epoch, which the tool sends back. That would be a false answer.

**What remains.** An abort with no such description before it means whichever transaction is open.

**Test.** `TransactionsTest.anOperatorAbortsOnlyTheTransactionThatItWasShown`.

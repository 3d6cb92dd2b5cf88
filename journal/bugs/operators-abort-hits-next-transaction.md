# An operator's abort could hit an old client's next transaction

**Found by** a model tester, by reading.

**Cause.** The port told the coordinator only the producer's id and epoch, which a client without KIP-890 keeps. A call that was held up or repeated aborted whichever transaction was open by then, and fenced its producer.

**Fix.** The call names the serial of the transaction that the port saw open in the partition. Any other gets `INVALID_TXN_STATE`.

**What no broker can tell.** WriteTxnMarkers itself names only an epoch. So it means the transaction that is open when it arrives, which need not be the one that the operator last listed.

**Test.** `TransactionAdminTest.anOperatorsLateAbortSparesAnOldClientsNextTransaction`.

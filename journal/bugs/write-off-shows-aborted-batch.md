# An aborted batch just before a write-off's gap was delivered

**Found by** a model tester (storage, backups and recovery).

**How it showed.** After `recover` had written off a block, `read_committed` consumers got the last batch of a transaction that was open there, if it
had several records.

**Cause.** With no marker to go by, a scan ended that transaction at its last batch's first offset. The port looks aborts up by a batch's last offset.

**Fix.** It ends at its last record.

**Test.** `SpanScanTest.whatIsOpenAtLostRecordsIsHiddenUpToItsLastRecord`. The stories had only batches of one record.

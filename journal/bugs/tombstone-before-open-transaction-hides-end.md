# A `read_committed` consumer could not reach the end of a compacted partition

**Found by** a model tester (compaction with transactions).

**How it showed.** `kcat -e` hung for as long as a transaction was open just behind an old tombstone.

**Cause.** Compaction spared the log's last record, which was the uncommitted one. With the tombstone gone, no batch took a consumer to the stable
offset. An aborted batch in that place left the same hole.

**Fix.** `Window` spares the last stable record, and does not clean a chunk that may end in an aborted batch at the stable offset.

**Cost.** That chunk waits for the transaction behind it.

**Test.** `OpenTransactionStoriesTest.aTombstoneJustBeforeAnOpenTransactionStaysSoThatConsumersReachTheEnd`, and `soDoesAnAbortedBatch`.

# `recover` aborted a committed transaction whose coordinator was whole

**Found by** a model's reading of [the design](../transactions-in-a-recovery.md).

**How it showed.** A partition went back to a backup that had a transaction's records and lacked its marker. If the producer had ended another since, those records were aborted, and stood everywhere else.

**Cause.** A row remembered only its last outcome.

**Fix.** It keeps its latest four runs of commits with consecutive names (`CommitRuns`). An abort or a restart of the producer begins a new run, and so does a new coordinator for a client without KIP-890.

**Cost.** About 15 to 100 bytes in each write of a row, and three times that of a shard's room for ids.

**What is left.** A transaction from before those runs is still aborted.

**Test.** `TransactionLossStoriesTest.evenIfItsProducerHasGoneOnSince`.

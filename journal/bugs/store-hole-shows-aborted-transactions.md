# Of the transactions that were open at a hole in a backup, only one stayed hidden

**Found by** a model tester (storage, backups and recovery).

**How it showed.** Four transactions aborted between the copies of a node's journal and its store, and the store had a bad block or deleted records.
After `recover`, `read_committed` consumers got three of them.

**Cause.** A recovery ends them all at the hole's offset, and the search for aborts kept one for each marker's offset.

**Fix.** The search tells them apart by producer too. That also mends recoveries that have been made.

**Test.** `BackupStoriesTest.everyTransactionThatIsOpenAtAHoleInAStoreStaysHidden`.

# `recover` hid committed transactions, and did not list all that it tore

**Found by** a model's reading of the code and of [the design](../transactions-in-a-recovery.md).

| Fault | Fix | Test |
|---|---|---|
| A search for aborts that reached a gap called all open transactions aborted, even beyond its span, where every abort is listed. So one that committed after a recovery was hidden | It passes no gap beyond its span | `BackupStoriesTest.aGapAfterTheLastAbortHidesNoTransactionThatCommitsBeyondIt` |
| Only a shard's first terms after a recovery asked for lost markers. After a handoff, a committed transaction's offsets were dropped | The rows carry that mark | `TransactionalOffsetTest.aRecoveredShardAsksForTheMarkerThatItHasLost` |
| The list said nothing of transactions for a write-off, or for a partition whose first one was among the lost writes | It says that they may be torn | `BackupStoriesTest.twoHolesInAStoreWithNoJournalCostOnlyTheirBlocks`, for the first |

**What was left.** A write-off inside a span [could take a marker](write-off-hides-committed-transaction.md).
Transactions that began and ended on lost disks are still not named.

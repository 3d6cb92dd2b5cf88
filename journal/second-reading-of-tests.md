# A second reading of changed tests

A model that had written none of them read the changes to tests since 7a67c960, and the earlier ones that an audit had doubted.

## Made strict again

| Test | What had gone | Now |
|---|---|---|
| `RestoreTest` | A restored folder with a damaged manifest | It must keep every record, under one new id |
| `MarkerStoriesTest`'s watcher | It skipped leading events | The follower first catches up, and the list is exact |
| `WideRunTest` | The limit of 30 links in a move, which [was luck](bugs/wide-run-limit-passed-by-luck.md) | Under 32: the 24 sources, and the idle limit |
| `compactionFreesAFullMemberThatHasMissedRecordsAndRestarted` | Fewer than 200 missed batches | 10, 30, 60 and 120 must end in a release too |
| The mutant `transaction-vouch-without-a-probe` | Its first form, which ignores a failed probe | That is `transaction-vouch-after-a-failed-probe`. In all stories a reset had closed the connection first. In a new one the probe goes unanswered |
| `FullDiskStoriesTest` | Its expected failure got less room, and nothing tested the former room | That room must pass. 90% of it still fails |
| `MovePaceTest` | A wait of 1,500 ms | No handoff may start at that wait |
| `OverloadStoriesTest` | One node stayed the worst off to the end | Restored, and it passes |
| `DrainStoriesTest` | Links that reset while plans are sent | A story of its own, in which the move must end once they are mended |
| `HeavyLoadIT`'s smallest heap | Any failure was expected, and a pass was skipped | Only a node's `OutOfMemoryError` is expected. A pass or another failure fails it. It was not run |
| `AdmissionTest`'s quiet connection | Its limit of 1,500 in a flood's first round | Restored as an expected failure. The limit that holds is 91,000, not some 160,000 |

`WideRunTest`'s count of stray links failed on four seeds of four. The relay that it had just restarted was still in touch with every node when the move began.
It now first demands that the realm is idle again. The wrong guess was the node that takes the order.

**A failed fix** for the quiet connection: among equal shares, serve the newest first. It still waited for 17,921 units, as flooders that have had no turn look quieter than it does.
Only giving up [the oldest first](oldest-first.md) is known to meet the limit.

## Left as they are

| Change | Verdict |
|---|---|
| `LeaseStoriesTest`, `ClockStoriesTest`, `PlainBatchesTest`, `TransactionsTest`, `TransactionStoriesTest`, `ScheduledTest`, `SheddingTest`, `ProduceTest`, `ImporterTest`, `OperatingTest`, `AdoptionIT` | They follow a fix, and are as strict or stricter |
| `LogCursorTest`, and three of `MarkerStoriesTest` | Moved to `LogComparisonTest` and `OpenTransactionStoriesTest` |
| `StoreTest`, `TailFilesTest`, `DamageStoriesTest` | They allow for the checkpoint's file, and nothing else |
| `FirstReleaseForwardingTest`, `GapsTest`, the stories of old levels | Their subjects can no longer run |
| `TransactionChecks` | More is checked. The new excuses are for a recreated topic, and for a producer that has purged its writes |
| The mutant `transaction-never-ask` | A story catches it, where seeds no longer do |
| `ReleasedHistoryIsRight`'s manifests and stand-ins | Sound: no earlier member has a better copy |
| `MergePolicyTest`, `JournalStrainTest` | New policies, with assertions as exact |
| `AdoptionFaultsIT`, `KafkaRunbookIT` | Faults hit exact steps, on one counted partition. The release needs `--accept clients` for a new gate |
| [Seed 2575](compaction.md) | Sound by its description: each way to end that decommission breaks a rule |
| The "test of dirty pages" | It was a condition in the store, and no test |
| `ClientGateIT` | Sound: a real member sends heartbeats, and each is asserted |
| The comparison's second send of "an old copy" | Weaker, but the difference is [listed](../docs/kafka-compatibility.md). Below Produce v8 it passes one code 6 of any cause |
| The measured adoption's first wave | An easier load, as the runbook advises. It is a measurement, and no check |

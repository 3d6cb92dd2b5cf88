# `abandon` gave up after a restore, and could not be run again

**Found by** a model tester of the operator's tools.

**How it showed.** On restored survivors it retired the lost cluster, and timed out. Each repeat was refused, and `recover` said that every partition had a quorum.

| Cause | Fix |
|---|---|
| It waited for restored group shards to abort transactions, and for restored leaders to write records off. Those have no quorum until `recover` | It leaves them to `recover` |
| The command gave its word only for the nodes that `status` lists, and a retired cluster has none | It takes those that the answer asks for |
| `recover` passed over partitions on a retired cluster | It ends by asking for `abandon` |

**Tests.** `BackupStoriesTest.abandonKeepsWhatTheStandbysStoresHoldBeyondTheirJournals` for the shards, and `OperatingTest.anAbandonmentCanBeRepeatedOnceStatusListsNoneOfTheNodes`. The third has none.

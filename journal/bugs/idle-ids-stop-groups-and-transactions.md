# Idle transactional ids stopped every transaction and every new consumer

**Found by** a model tester.

**How it showed.** With no fault, 74,100 ids on heaps of 256 MiB, as Flink leaves them within an hour. New consumers got `GROUP_MAX_SIZE_REACHED`, and a running producer could not commit. Restarts did not help.

**Cause.** Transactions' rows counted towards the groups' budget. When their logged bytes reached the node's limit, each shard's share fell eightfold, and what it held already was then over twice that.

**Fix.** They count towards no limit of groups. Ids, the rows of ids that send offsets, and the rows of unfinished transactions each have a limit of their own, for a shard and for a node (`TransactionRowBudget`).
A node whose replicas have logged too many ids tells their leaders a share, which refuses only new ids. Full groups no longer hold up transactions either.

**Rejected.** A lower limit on ids within the one budget. It would have to allow for one node that leads all 32 shards, which leaves a quarter as many ids, and would not free a realm that is full already.

**Cost.** Groups and transactions can now fill their parts at the same time.

**Test.** `TransactionLimitStoriesTest.idleIdsKeepOutOnlyNewIds`. Before the fix it failed in a third way: the known id's first offset was refused.

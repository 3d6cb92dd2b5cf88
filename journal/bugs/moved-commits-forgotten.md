# Losing the source voided a moved partition's commits

**Found by** a model tester, on real processes.

**How it showed.** A topic was moved and released. The source, which still had the group shards, was lost and abandoned. A commit of 40 read as none, and its group skipped 60 of 100 records.

**Cause.** A commit counts only under the creation id that its group's shard has, which is how a group is deleted. The shard started empty.

**Fix.** `abandon` and `recover` leave a mark in each shard that they rebuild. Its coordinator then lists its commits on every partition, and each group takes the creation id of its newest (`CommitCollector`).
Members can join meanwhile, and requests about offsets wait or get a retriable error.

**What was rejected.**

- Reading a partition whenever the shard does not know the group. Listings would stay short, and a deleted group's leftovers would count.
- Telling a rebuilt shard by its leg's number. A realm that was recovered long ago would collect in the middle of its upgrade, from nodes that cannot answer.

**Cost.** One or two calls for each shard and partition, 32 at a time for a shard. That was not timed on a large realm. A partition that is down, or is led by the release of level 5, holds up those shards' offsets.
A group whose deletion was lost comes back if its commits had yet to be dropped.

**Tests.** `RebuiltShardTest`, and `AbandonStoriesTest.aMovedPartitionKeepsItsCommitsWhenTheGroupShardsAreLostWithTheSource`.

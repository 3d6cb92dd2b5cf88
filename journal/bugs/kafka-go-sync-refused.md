# kafka-go reported "Rebalance In Progress" in planned steps

**Found by** the client test, after groups began to log all their members' protocols.

**Cause.** All its members rejoin when their coordinator changes. A loaded group used to know one protocol for each, so any
join differed and started the rebalance. Now a follower's join was answered at once, as in Kafka, and the leader's join a
moment later failed the follower's sync.

**Fix.** At first a follower's join started the rebalance again. Now [the leader's join starts none](move-skips-uncommitted-partitions.md).

**Test.** `ForcedJoinTest.membersThatAllRejoinKeepTheirGenerationAndPartitions`.

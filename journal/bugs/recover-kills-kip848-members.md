# After `recover`, a running KIP-848 consumer stopped for good

**Found by** the model tester of the operator's tools, with a stock Java consumer on real processes. The cluster went back to backups that were
older than its group. After `recover`, `poll` threw `GroupIdNotFoundException`, and the consumer never read again.

**Cause.** Kafka's coordinator says that a group is not found, which clients take to be fatal. Kafka never forgets a running group, but a
recovered shard can. So can any shard, once a paused member has been evicted and its empty group swept.

**Fix.** A heartbeat with an epoch gets `UNKNOWN_MEMBER_ID` unless its group is one of KIP-848, so the member joins again.

**Cost.** One more difference from Kafka. A commit that the member sends before it has joined again still fails as it does there.

**Test.** `MembershipTest.aKip848MemberOfAGroupThatIsNotKnownIsToldToJoin`.

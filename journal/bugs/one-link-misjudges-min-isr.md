# With one link down, `status` misjudged topics that need all their members

**Found by** the model tester who tried to break the ways round a broken link.

**How it showed.** Three nodes had a topic with `min.insync.replicas=3`, and the link between two was down. The third led every partition, and all writes succeeded. Yet both ends of the link called every partition unavailable, and advised lowering the config. With the third node drained, the ends had to lead and every write was refused. Then the nodes counted 2, 1 and 0 of the 3 partitions as unavailable.

**Cause.** `StatusReport` counted the members that the asked node reaches. Writes depend on those that the leader reaches.

**Fix.** It goes by the links that the leader tells of, and names a link that is to blame. A leader of an earlier release tells nothing, so for its partitions the asked node's links still stand in.

**Cost.** For a moment after a member has failed, the leader may not have said so yet, and the partition is called degraded.

**Test.** `MinInSyncStatusStoriesTest`. Both stories failed before.

# Kafka's tools were told that a copy had ended when it had only begun

**Found by** a model tester that followed Kafka's procedures.

**How it showed.** An emptied node was in sync and ready after 2 s, so replacing three disks in turn left 489 of 3,000 records. A reassignment dropped the only holders from Metadata after 0.1 s.
A cancel looked complete after 0.4 s, while only the abandoned nodes had the newest records.

**Cause.** Metadata showed the present leg, and took every serving member for in sync. A way back was never listed.

**Fix.** [Nodes report which replicas are whole](../replicas-in-sync.md), and former holders stay listed. A cancel is listed until the controller has seen its end.

**Two later forms.** With a factor of 1, the members that still copied were not listed, and 647 of 3,000 records were left. Three nodes that no partition listed were switched off in turn, and 19 of 32 group shards stopped.
[The in-sync set now counts both](../replicas-in-sync.md#copies-that-no-list-shows).

**Readiness** also came for a moment when an emptied node was cut off, as it took its peers for down. [It now waits a minute for them](../replicas-in-sync.md#readiness).

**Cost.** Such procedures now wait for the copy. Partitions count as under-replicated in a move until their new leader has the history.

**Tests.** `InSyncStoriesTest`, `ReplicationFactorTest`, `UnderReplicationTest`, and `InSyncSets` at the end of each seed.

# A paused leader's cache revived a deleted key

**Found by** a model tester of the core.

**How it showed.** A leader was paused while a value and then its tombstone were compacted away. It woke, served the value, and the consumer read the rest from the new leader.

**Cause.** Only reads from the store checked the replica's lease. The client loops' `Tail` relied on the node's own fold to drop cleaned batches, and that had stopped.

**Fix.** `ReadLease` is a value that both check. Each read from the store brings the replica's lease back to the `Tail`, which serves no cached batch after it.

**Cost.** One read from the store for each lease (a minute by default), compacted partition and client loop. A compacted topic whose leader has no quorum is no longer served from the cache past its lease.

**Test.** `CompactedTopicTest.theCacheServesNoLongerThanTheReplicasLease`.

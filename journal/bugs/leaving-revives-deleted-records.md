# Leaving Baton brought deleted records back

**Found by** a model tester, with no fault, while Baton was Kafka's client.

**Cause.** `DeleteRecords` in the hold trimmed only Baton's log, and Baton's user has no right to trim Kafka's.

**Fix.** It is refused while there is a way back. An empty trim, which binds a raised `min.insync.replicas`, was wrongly refused before the cut, and now passes.

**Cost.** Kafka Streams' repartition topics grow until the release.

**Tests.** `FrontStoriesTest.recordsAreDeletedOnlyOnceKafkaCannotBringThemBack`.

# A leader's short stall made librdkafka without idempotence store messages twice

**Found by** a model tester, who had the fixes for producers to break.

**How it showed.** A leader was paused for 3 s while librdkafka 2.14 refreshed its metadata: 114 messages were doubled and 4 reordered.
With default settings it took eight pauses.

**Cause.** Metadata stops listing a node after half a second of silence, where Kafka takes 9 s. From 2.10, librdkafka then drops its connection
and sends what it had in flight to the new leader. The old one wakes, and forwards the first copies.

**Fix.** A node that went down while it served stays listed for the 10 s that its batches are waited for, to librdkafka connections that produce
without idempotence or have done no work yet. Consumers and idempotent producers are freed by the unlisting as before.

**Cost.** Such a producer waits for a silent node for at least 10 s. So can another whose refresh goes over an unused connection.

A refresh over a connection that had only listed offsets still unlisted the node. Now only consumers' and idempotent producers' connections do.

**Tests.** `SheddingTest.listsAStalledNodeToLibrdkafkaWithoutIdempotence`, and `BatchesInDoubtStoriesTest.aNodeCountsAsStalledForAsLongAsItsBatchesAreWaitedFor`.

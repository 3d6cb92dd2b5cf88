# Stopping a node fails the sends of idempotent Sarama 1.45

**Found by** the model tester of clients.

**How it showed.** SIGTERM to one node failed 222 to 347 sends.

**Cause.** It keeps to a leader until a send fails, and any retry can number its messages wrongly for good.

**What was tried.** This is open. Only an error or a close makes it change nodes, and both start that retry:
`partitionProducer` looks its leader up nowhere else. Forwarding, which is what Baton does, lasts only as long as the
node. A drain waits 6 minutes and names the producer, so that it can be restarted.

No answer of a broker can prevent the failure. In 1.45.1 the first message after a failed send starts a retry round. Messages that are queued
behind that one are put aside, and `flushRetryBuffers` then sends them without giving them sequences. The library itself fails them, with "message
out of sequence added to a batch", before any broker sees them. A lull does not help, as the round starts with the next message, however late.

**On Apache Kafka.** Three such producers wrote through a controlled shutdown of one of three brokers of Kafka 4.4. Each failed sends with that same
message: 232, 1 and 240. With no shutdown none did. That is one run each.

**Test.** `KnownClientFailuresTest.noNodeLeavesAnOldIdempotentSaramaBehind`, which is expected to fail.

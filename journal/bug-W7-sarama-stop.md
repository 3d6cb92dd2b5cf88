# Stopping a node fails the sends of idempotent Sarama 1.45

**Found by** the model tester of clients.

**How it showed.** SIGTERM to one node failed 222 to 347 sends.

**Cause.** It keeps to a leader until a send fails, and any retry can number its messages wrongly for good.

**What was tried.** This is open. Only an error or a close makes it change nodes, and both start that retry:
`partitionProducer` looks its leader up nowhere else. Forwarding, which is what Baton does, lasts only as long as the
node. A drain waits 6 minutes and names the producer, so that it can be restarted.

**Test.** `KnownClientFailuresTest.noNodeLeavesAnOldIdempotentSaramaBehind`, which is expected to fail.

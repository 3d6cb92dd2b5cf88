# A batch at a node that leads again can be overtaken

**Partly fixed. Found by** a model that read the code. It has shown only in a test.

**Cause.** A partition goes from one node to another, and back. A batch without idempotence that then reaches the first is held under the latest epoch, though its producer may not have left yet.
If that one now turns to the node in between, its next batch has the lower epoch, and goes first.

**Fix.** Java numbers its requests with one counter for all connections. Between two held batches of Java, those numbers now decide.

**What remains.** Other libraries are not known to. Their batch is byte for byte that of a producer which has been to the other node and has come back, and whose batch there is the earlier.
Timestamps could tell the two apart, but an application may set any. And in Java, a batch that follows a held one on its connection still goes with it, ahead of one that was sent elsewhere in between.

**Tests.** `UnreadWritesTest.javasCorrelationIdsShowWhichWasSentFirst`. `aBatchThatWasSentBeforeItsProducerHeardOfTheLeaderInBetweenIsAwaited` is expected to fail.

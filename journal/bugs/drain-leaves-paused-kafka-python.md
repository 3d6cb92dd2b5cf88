# A leaving node gave up on a paused kafka-python too soon

**Found by** a model that read the code.

**How it showed.** Only in a test, where the node said after 90 s that no client depended on it.

**Cause.** kafka-python drops the answers that it reads together with a close, and without idempotence stores their batches again. So it is closed only after 125 s, when those have expired.
But a drain or `retire` waited for just 90 s, and the node could then be stopped.

**Fix.** They wait for such a producer, while it is silent, until it has closed or is closed.

**Cost.** A paused one holds a drain for 35 s longer.

**What remains.** A pause of over 125 s with a `delivery_timeout_ms` above that, which no request shows. SIGTERM waits only 25 s.

**Test.** `DistantProducersTest.aLeavingNodeWaitsForItUntilThen`.

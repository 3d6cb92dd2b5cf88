# A stranded librdkafka producer stalled after its firewall had opened

**Found by** a model tester of stranded clients.

**How it showed.** With every node in reach again, three of six producers had no acknowledgement for 58 s.

**Cause.** A probe refused the producer at once, with the target's true address. It refreshed at a node that had yet to hear of the probe, got the stand-in's address
again, dropped its new connection, and backed off for up to 10 s.

**Fix.** librdkafka's writes and fetches are forwarded for the first 500 ms of a probe, in which the other nodes hear of it.

**What remains.** A try that fails leaves the library with a backoff. In the first rerun, the longest waits after the firewall had opened were 5 to 8 s.

**Test.** `DetoursTest.itsProducerIsRefusedOnlyOnceTheOtherNodesKnowOfTheProbe`.

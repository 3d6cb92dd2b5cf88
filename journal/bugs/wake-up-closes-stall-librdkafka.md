# Wake-ups stalled librdkafka's commits for 8 s

**Found by** a model tester of transactional clients.

**How it showed.** After a change of nodes, producers that worked for 1.5 s between their offsets and their commit took up to 8.5 s for each commit. With a timeout of 7 s they were fenced.

**Cause.** Baton [closes a producer that is silent there](../transactional-clients.md), as it may hang on a coordinator that has gone. It did so in every transaction, and each close doubled the library's backoff.

**Fix.** A node wakes a transactional id twice in a row at most. It then waits 12 s, by when the library has forgotten its backoff (`WakeUps`).

**Rejected.** One wake-up for each change of nodes: a producer may hear of the change minutes later, and would then hang. So would it with no wake-ups.

**Cost.** A producer that truly hangs just after two wake-ups waits up to 13 s.

**Test.** `OffsetSendersTest.aSlowLibrdkafkaGetsARestBetweenItsWakeUps`.

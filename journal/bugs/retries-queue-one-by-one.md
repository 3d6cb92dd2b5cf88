# After a handoff or failover, each retry waited through the whole queue

**Found by** a model that traced the slowest writes of `scripts/measure stress` and `stress-kill`.

**How it showed.** They had spent most of their time in their own client, behind retries: `queued 1001 4564 x2, in_flight 1001 552, in_flight 1003 809`.
So a node whose writes queued for under a second made a producer wait for six.

**Cause.** A producer retries a partition's batches one at a time. [Only a new connection](../oldest-first.md) kept its place in the port's queue for that, and only for 16 requests.
But the new leader is often a node to which the producer is connected already. On a new connection, its other partitions used up the 16.

**Fix.** A batch that is 200 ms older than its connection's freshest is taken for a retry, and keeps the connection's place for the next (`CatchUp`).
So does a full window, for the batch that has waited behind it. Ages are compared within a connection, so the client's clock need not be right.

**Cost.** In an overload, a producer that sets old timestamps gets up to 11 requests for each wait, and one with a full window 10. Others get 5.

**Test.** `AdmissionTest.retriesOnAnOldConnectionWaitForOneRoundTogether`, which waited for 11 rounds, and `whatWaitedBehindAFullWindowDoesNotWaitAgain`.
[Real runs](../stalls-on-ten-cores.md) had this fix and that of the elections together.

**Not built.** Serving by the records' own timestamps would be the best order, but a client could choose its place.

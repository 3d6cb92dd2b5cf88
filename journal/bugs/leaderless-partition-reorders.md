# A node that was short of CPU reordered plain batches in a move

**Found by** the client test's `table`, beside a second run that filled its ten cores.

**How it showed.** With no injected fault, Java 4.4 without idempotence had 48 messages out of order, and librdkafka 1.9 had 5. Writes waited up to 12 s.

**Cause.** A target got so little CPU that it was judged slow and then silent, and its partitions went to others by election. It found no leader for 27
requests within the 2 s for which they are held, and refused them. Java's log shows those refusals, after which it queued its batches again in
reverse. librdkafka logs no retries, and its messages are of the same seconds.

**Fix.** Such batches are now [held for 10 s](short-cut-loses-and-doubles.md). That was first left untried, as answers keep their order, and a connection's healthy
partitions wait [behind a dead one](dead-partition-stalls-node.md) as long. But a wait is the lesser harm.

**Test.** `PlainBatchesTest.noneIsRefusedWhileItsPartitionIsBrieflyWithoutALeader`.

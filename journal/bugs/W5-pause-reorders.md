# A direct batch overtook forwarded ones when the old leader paused

**Found by** the model tester of clients.

**How it showed.** Java without idempotence had about 10 inversions in a move whose source paused for 400 ms at a time.

**Cause.** A producer's first batch to the new leader waited a fixed 100 ms for those at the old one.

**Fix.** After those 100 ms the new leader asks each recent leader, with a barrier that names it. That node lets its
client loops read all that has reached them [from that producer](slow-upload-stalls-moved-writes.md) (`UnreadWrites`), and answers once those batches have their answers
(`UnsequencedWrites`). The 100 ms stay, for bytes that are still in the network.

That wait still ended after 2 s, or at once if the old leader's link was down, and a link is down after 0.6 s of silence. The node then woke, and
forwarded what it had. For libraries that turn to a new leader with batches in flight, no timer stands for the confirmation any more (`FormerLeaders`):

| The old leader | The new one |
|---|---|
| Is up, or silent for less than 10 s | Waits. The question [outlasts a reset of the link](stalled-node-reorders-plain-batches.md) |
| Is silent for longer, or its connection has been closed for 500 ms | Goes on, and refuses what that node forwards for that partition and client id, until it does confirm |
| Has been silent for 10 s to 10 minutes when a producer comes, at its own timeout | The same |

And while such a producer is still connected, the old leader lets 250 ms pass before it looks, and Java's measured round trip, up to 500 ms.

**Rejected.** Only fencing, after 2 s. A refused batch is retried behind the later ones, so a producer at its defaults is reordered all the same.
Fencing after a confirmation too. Default client ids are shared, and other producers' batches would be refused in every move.

**Cost.** One round trip for each plain producer and partition that moves, and up to 750 ms more. Those waits add up for librdkafka with few
requests in flight, as each of its requests has one partition. Up to 10 s after a leader has fallen silent or
been cut off, also for a producer that never wrote there. A producer that shares its client id can be refused by another's fence. Within a cluster a fence once went by address too, and so missed a producer that each node sees at another, as behind SNAT. An earlier
release just passes the question on, which shows only that the node runs.

**What remains.** Three cases. (1) A batch reaches the old leader after it has confirmed. Take two runs: a producer
sends A to the old leader and B to the new one, and A is delayed; or another producer sends A, later. The nodes see the
same bytes at the same times, and a plain batch has no sequence. To keep order in the first, B must wait for an A that
may never come. Refusing A, as Kafka does, only makes it come later still. (2) A producer changes nodes at its own refresh,
more than 10 s after the move, and is not held. kafkajs and kafka-go have one batch of a partition in flight, so this takes an unknown library, or
an old leader that has not run for long enough to send it on. (3) A connection with the same client id streams for over 2 s, and is taken for
another producer's.

The second and third have since been [mostly fixed](recompression-reorders-in-move.md).

**Test.** `SheddingTest.holdsANewcomersPlainBatchUntilTheOldLeaderHasConfirmed`, `PlainBatchesTest`, `UnreadWritesTest` and
`UnsequencedWritesTest.confirmsToANewLeaderOnlyOnceItHasReadItsClientsAndHasTheirAnswers`.
`KnownClientFailuresTest.aBatchThatIsDelayedOnItsWayToTheOldLeaderKeepsItsPlace` shows the first case.

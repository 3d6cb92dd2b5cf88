# A direct batch overtook forwarded ones when the old leader paused

**Found by** the model tester of clients.

**How it showed.** Java without idempotence had about 10 inversions in a move whose source paused for 400 ms at a time.

**Cause.** A producer's first batch to the new leader waited a fixed 100 ms for those at the old one.

**Fix.** After those 100 ms the new leader asks each recent leader, with a barrier that names it. That node lets its
client loops read all that has reached them [from that producer](bug-slow-upload-stalls-moved-writes.md) (`UnreadWrites`), and answers once those batches have their answers
(`UnsequencedWrites`). The 100 ms stay, for bytes that are still in the network.

**Cost.** One round trip for each plain producer and partition that moves, and a wait of up to 2 s for a stalled old
leader. The barrier has a new optional field. An earlier release just passes it on, which shows only that the node runs.

**What remains.** Three cases. (1) A batch reaches the old leader after it has confirmed. Take two runs: a producer
sends A to the old leader and B to the new one, and A is delayed; or another producer sends A, later. The nodes see the
same bytes at the same times, and a plain batch has no sequence. To keep order in the first, B must wait for an A that
may never come. Refusing A, as Kafka does, only makes it come later still. (2) The old leader is down, or does not
confirm in 2 s. Waiting on would break the 3 s that a write may stall. (3) A producer that no answer can send on changes
nodes at its own refresh, more than 10 s after the move, and is not held. kafkajs and kafka-go have one batch of a
partition in flight, so this takes an unknown library.

**Test.** `SheddingTest.holdsANewcomersPlainBatchUntilTheOldLeaderHasConfirmed` and
`UnsequencedWritesTest.confirmsToANewLeaderOnlyOnceItHasReadItsClientsAndHasTheirAnswers`.
`KnownClientFailuresTest.aBatchThatIsDelayedOnItsWayToTheOldLeaderKeepsItsPlace` shows the first case.

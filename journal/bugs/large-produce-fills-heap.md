# Produce requests of 98 MB killed nodes with small heaps

**Found by** a model tester who read [the change that allowed them](sarama-burst-over-request-limit.md).

**How it showed.** One such request for each node killed all three at 400 MiB of heap. Two for each killed one at 820 MiB.

**Cause.** A request could have a quarter of the heap. The room for requests lets one in while it has any space left,
so a second came in beside the first. A node holds their batches several times over, as it forwards and replicates them.

**Fix.** A Produce request may have a tenth of the heap. One of over 32 MiB also takes three times its size from the
room for named partitions, so on a small heap they come one at a time. An eighth was still too much at 400 MiB.

**Cost.** Sarama's largest requests need a heap of 1 GiB. While such requests fill that room, listings and fetches of
many partitions wait.

**What remained.** At 400 MiB, two requests of 31 MB for each node could fill a heap, as in the last release.
That [has its own fix](largest-batches-fill-heap.md).

**Test.** `ReadRoomTest.aProduceRequestOfOver32MiBTakesTurnsWithThem`.

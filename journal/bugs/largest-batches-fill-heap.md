# Records of 16 MB, or two requests of 31 MB, filled a small heap

**Found by** the model tester who reviewed the budgets for writes.

**How it showed.** One stock producer wrote records of 16 MB, and another of 300 kB. In most runs one or two of three
nodes with 256 MiB heaps exited with `OutOfMemoryError`, and with more clients one of 512 MiB did. Two Produce requests
of 31 MB killed a node of 400 MiB.

**Cause.** There were four.

- Each budget admits one batch of any size, and a node has about ten. Five heap dumps each had eight or nine arrays of
  16 to 18 MB. [Smaller buffers on links](large-record-inflates-link-buffers.md) did not end it.
- A request of any size was read as long as the room for requests had one byte left.
- Pooled arrays were powers of two. With its header, one of 1 MiB took two of the collector's regions.
- Sizes of requests, two queues and six pools of spare buffers did not shrink with the heap. The queues and pools alone
  could hold over 200 MiB.

**Fix.** A node tells its peers the largest batch that it can carry, a 48th of its heap (`BatchLimit`). The port holds a
batch to its own node's limit, and the leader to that of every node that follows the log. Both first make sure that the
batch is no retry of a stored one. A large request waits until it fits, and keeps later ones out meanwhile
(`SharedBytes`). Large arrays leave room for their header (`BufferSizes`). All those sizes follow the heap.

**Rejected.** Holding fewer copies would only move the size at which a node dies. A retriable refusal would stall the
producer, since a heap does not grow.

**Cost.** Batches of 16 MiB need heaps of 768 MiB or more. Under 1 GiB, requests and decompressed records are limited to
less than before, and under 512 MiB writes are refused sooner with `NOT_ENOUGH_REPLICAS`. Under 128 MiB, a request with
a batch of 16 MB is itself too large, so its connection is closed. A node of an earlier release tells no limit, and as a
port it calls the leader's refusal `INVALID_RECORD`. Batches that are already stored are copied to a node whatever its
heap.

**Tests.** `SmallHeapIT`, `ReadRoomTest.produceRequestsKeepToTheirRoom`, `SharedBytesTest`,
`BudgetStoriesTest.aBatchIsRefusedIfAnyNodeThatFollowsTheLogHasTooSmallAHeap` and `HeavyLoadIT`.

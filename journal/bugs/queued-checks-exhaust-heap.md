# Requests that queued for their check ran a node out of memory

**Found by** a model tester of the write path's fixes, half an hour after [the fix](expanding-records-hold-loop.md) that caused it. No release had it.

**How it showed.** 100 valid requests of 170 KB killed a node with a heap of 1 GiB, in 2 runs of 2. Each had a batch of scheduled records, and then
one that expands to 100 MB.

**Cause.** The loop split the first batch, gave the request up at the second, and kept what it had made, uncounted, in the worker's queue. And the
worker went on whatever the room, so its results piled up behind a stalled leader.

**Fix.** A queued request holds only what was sent. The worker waits while its unanswered requests have grown by a 32nd of the heap.

**Cost.** One such request to a stalled partition can hold up the node's others that expand to over 16 MiB.

**Test.** `MisbehaviourTest.thoseThatGrowThereDoNotPileUpBehindASlowLeader` has the second cause. Only the tester's script shows the first.

**Rejected.** Reserving the worst case in the node's room: a few such requests would hold up all other writes again. Waiting for that room: the queue
itself can fill it.

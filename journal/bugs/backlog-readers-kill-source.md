# Consumers with a backlog killed the source of a move

**Found by** the model tester of the core.

**How it showed.** 110 consumers read old records at the target in mid-move. All source nodes, which had no client, ran
out of heap.

**Cause.** A node read at once whatever its peers asked for, and queued the answers for a link that takes 2 MiB at a
time.

**Fix.** `PeerReads` queues requests instead. A read counts from its start until its answer has left, against 6 MiB for
its peer and a 32nd of the heap. The bound is at the serving node, so it holds against targets of earlier builds.
Copies and deliveries say that they are urgent, in a new optional field, and go first. The asking node has [one budget
for reads](backlog-readers-kill-cluster.md). Transfers had the same fault with batches larger than their buffers,
48 of 16 MiB at once: those now share a sixteenth of the heap.

A node with a small heap also asks for fewer copies at once, which `CopyStoriesTest` shows.

**Cost.** Reads through another node queue, and are copied once more.

**Test.** `HistoryPeersTest`, and `TransferTest.largeBatchesAreReadOnlyAsFarAsTheHeapForThemGoes`.

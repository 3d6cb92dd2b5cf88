# A start on too small a heap set a damaged journal aside without saving its records

**Found by** the model tester of the fix that [names the heap that a node needs](stored-state-exceeds-heap.md), which brought it. No release had it.

**How it showed.** A node's journal was damaged near its end, and the node was started on a heap that its state did not fit in. It began
as a blank disk. Of 200 records ahead of the damage, the store that it set aside had none, so `recover` could not have kept them. On its old heap it saved 199.

**Cause.** Once the heap is full, the replay only weighs what follows. It still reported the damage, and a reset saves only what has been folded.

**Fix.** A replay that has given up reports no damage (`NodeStorage`). The node exits and names the heap, and the next start finds the damage.

**Test.** `JournalTest.damageIsLeftToTheNextStartIfTheConsumerHasGivenUp`.

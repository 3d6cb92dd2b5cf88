# A node with an empty disk killed the nodes that filled it

**Found by** the model tester who followed a review's leads.

**How it showed.** Two nodes with heaps three fifths full of state ran out of heap within 3 s of the third's return.

**Cause.** They built and queued every partition's snapshot at once.

**Fix.** A snapshot is built only while under 2 MiB of snapshots wait on its link, and under a 32nd of the heap on all
links (`LinkRoom`). Control and the catalog never wait. The state that had filled the heaps
[is bounded too](scheduled-limit-ignores-heap.md).

**Cost.** A partition's snapshot may wait 5 ms for its turn after the link has room.

**Test.** `FeedsTest`.

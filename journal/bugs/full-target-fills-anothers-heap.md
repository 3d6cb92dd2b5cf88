# A move round a full target stopped for good at another's heap

**Found by** a model's reading of the rule that gives a full target's seats to others.

**How it showed.** A move that passed its check of heaps stopped at 140 of 240 partitions, and asked for larger heaps.

**Cause.** The other node of the full one's zone took its seats, at twice the even pace. The gate adds an even share of what is left to what a node holds, so it closed.
No seat is evened out while a move has work, so it never opened. A move that is quicker than the counts, 5 s apart, could instead have overfilled that heap.

**Fix.** A node runs ahead of the mean only by half of what the tightest heap has to spare at even shares (`TargetHeap.spareShare`, `Reservations`).

**Cost.** Where heaps are tight, a full target gets most of its seats, as a follower.

**Tests.** `WeakNodeStoriesTest.theyTakeOnlyAsManyAsTheirHeapsHaveRoomFor`.

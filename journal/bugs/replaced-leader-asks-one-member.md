# A replaced leader asked only one member what had become of its batches

**Found by** a model's reading of [an earlier fix](replaced-leader-doubles-plain-batches.md), and shown in the simulator.

**How it showed.** A leader woke from a stall without its seat, and the first of the present members did not answer. A batch that had committed
got "unknown", so a producer without idempotence would store it again.

**Cause.** `Replica.settleWrites` asked the first member that was up, each time, and a batch waits only a second.

**Fix.** It asks all that are up. Each sends only what has committed, so their answers agree.

**Cost.** Up to one snapshot from each member, for a partition that has such batches.

**Test.** `BatchesInDoubtStoriesTest.evenIfOneOfThePresentMembersDoesNotAnswer`.

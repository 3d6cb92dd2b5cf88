# A short cut stopped kafka-go's groups for 43 s

**Found by** `scripts/clients faults`, whose table of waits a model read.

**How it showed.** Three nodes were cut off in turn, each for 5 s. kafka-go's deliveries waited 43 and 46 s, in two runs.

**Cause.** kafka-go asks only the first of its addresses that it can dial. That node was cut off, named itself as the coordinator, and then hung up on the join. After a failed join kafka-go forgets
its member id, so its group's next rebalance waited out that member's session of 30 s.

**Fix.** A node that knows itself cut off names another member of the group's shard. In one run with six cuts, no join failed, and the worst wait was 6.2 s. It costs nothing.

**What remains.** The named member may be down, or on the same side of the cut. kafkajs waited 22 s in those cuts before this change, and 23 s after it. That was not traced.

**Test.** `OutOfReachTest.aNodeThatKnowsItIsCutOffNamesAnotherAtOnce`.

# The wide run's limit on links was met by luck

**Found by** `WideRunTest`, once schedules had shifted: a target node had 30.0 links awake in the move, and the limit was under 30.

**Cause.** The test's. A node takes partitions from most of the 24 source nodes, and has its own neighbours, so 30 is the usual figure.
Seeds 1 to 6 give 28.7 to 30.0 on 7a67c960, where two fail, and 28.7 to 30.3 on 277eb61a, where three do.

**Fix.** The test counts stray links: awake in the move, at rest while idle, and serving neither a shared partition nor the catalog or control. The median node must have none.
A second run with 36 partitions checks the same where most of the source is a stranger. After the move, the idle limit of 8 must hold again. The total in a move [got a limit of 32](../second-reading-of-tests.md) later.
With [eight peers](../heirs-and-drains.md#eight-peers) in place of four, the idle limit after the move is 8 peers and 4 other links. The figures are 8 and 3.

**Wrong guesses.** A limit of 5 within the target's cluster, where the figure is 7 to 10. The first counts of strays forgot the relays of control, among others.

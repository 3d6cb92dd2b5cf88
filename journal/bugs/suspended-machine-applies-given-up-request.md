# A suspended machine woke, and deleted a topic that had been created anew

**Found by** a model's review, and shown by holding one process's monotonic clock still for 15 s. No real machine was suspended.

**Cause.** [Stalls were measured](frozen-machine-applies-given-up-request.md) by `System.nanoTime`, which leaves out a suspend. So were the lease, and the ages of commits.

**Fix.** The node's one clock is `CLOCK_BOOTTIME` (`BootClock`), so a suspend is a pause like any other. A reading takes 26 ns against 25, or 49 before the second compiler has run.

A hypervisor can stop that clock too. So a peer's clock that jumps ahead of the highest lead that it lately had counts as a stall of the ports (`PeerClock`).
A change of the catalog is preceded by a quorum read, whose answer brings such a clock.

**Rejected.** Waiting for most peers: only one may have been heard by then. Comparing with a peer's last envelope: one that was sent before its pause looks like a jump.
Adding the jump to the node's clock: one peer's wrong clock would then end every lease and session.

**Cost.** When a node's clock is stepped ahead by 2 s, its peers doubt their kept admin clients' next change, which must be sent again.

**What remains.** When every clock has stood still, the lease and the ages of commits do not count that time.

**Tests.** `PeerClockTest` and `LateChangesTest.soIsOneThatFollowsAStallWhichOnlyPeersClocksHaveShown`. No test in the project suspends a machine.

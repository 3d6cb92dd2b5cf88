# A move or upgrade went on however long writes waited

**Found by** the large runs of a move, and a model that read the pace afterwards.

**How it showed.** At 1.5 million messages a second a move collapsed the realm. In the simulator, a default move took every partition while writes
already waited 1.2 s.

**Cause.** Without `--max-wait` nothing could stop a move, and its pace never fell. Time at a closed gate even counted towards the rise. The signal
also had gaps: a node kept a wait for 1 s, and slower writes report less often than that.

**Fix.** `WaitLimit` closes a gate while writes on over a third of a cluster's nodes wait over 1 s, and an upgrade starts no wave then. From half the
limit the pace halves each second, and after any closed gate it starts gently again. A node keeps a wait for twice its length.

**Cost.** A realm whose writes always wait over 1 s does not move until the operator raises the limit, and is not upgraded until the load falls.

**Later.** That gate kept a move from relieving a full source. [One queue](../one-queue-of-handoffs.md) now goes by the takers' room, and `WaitLimit` and `MovePace` are gone.

**Test.** `YieldingStoriesTest`, `MovePaceTest.theDefaultPaceFallsWhileWritesWaitLongAndRisesAgainFromThere` and
`UpgradeStoriesTest.itDrainsNoNodeDuringAnOverloadAndThenGoesOn`. An older test of the pace had it go on at waits of 1.5 s, and now uses 475 ms, which
gives congested nodes the same share.

**Not shown.** The large runs were not repeated, so it is not known whether this alone prevents their collapse. The way back first heeded only the
cluster that it goes to, but forwarded writes wait there too, and that barred it.

Only writes that succeed are timed, so the signal fell to zero in the upgrade's story once none did. The default limit therefore also counts each node's present sync.

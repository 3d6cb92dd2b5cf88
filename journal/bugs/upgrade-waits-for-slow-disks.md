# An upgrade never began where writes always took over 1 s

**Found by** the model that added [the limit on waits](move-never-yields.md), as its cost.

**How it showed.** In the simulator, with syncs of 1.1 s on every node, the upgrade stayed in `checking` for good.

**Cause.** A long wait was taken for an overload. But a sync takes all that has come, so slow disks make every write wait while nothing queues.

**Fix.** After 30 s in that step, long waits hold a restart set only if over a third of the nodes have lacked room in the last 3 s: in CPU, links or
connections, by their stores' backlog, or by a sync of 3 s (`WaitLimit.lacksRoom`).

**Cost.** Such a cluster waits 30 s before each restart set. One that is overloaded for good still waits for good, and says why.

**Test.** `UpgradeStoriesTest.itGoesOnWhereWritesAreAlwaysSlowButNothingQueues`, and `itWaitsForAsLongAsTheNodesAreShortOfCpu` for the other side.
No real disks were slowed.

**Wrong guesses.** With the simulator's tiny storage budgets the drain never ended. A drain chooses its heir every 500 ms, and each change restarts the handoff's laps, so that was
changed. But those syncs took 20 to 130 s, and no story failed without the change, so it was taken back. That run did show that a low backlog
can hide stalled disks, which is why a sync of 3 s counts.

# A node that was safe to stop took all writes of `min.insync.replicas=3` topics with it

**Found by.** A model tester, whose part was "promise record", on real processes.

**How it showed.** Writes were refused for as long as the drained node was down, 10 to 16 s, and `status` showed nothing
unavailable.

**Cause.** Verdicts and `status` asked only for a majority.

**Fix.** They count `min.insync.replicas`. A drain or SIGTERM gives the seats that a topic cannot spare to other nodes
first (`TemporaryMembers`). With no node to spare a stop is not safe, and an upgrade halts at once and says why.

**Cost.** Such a drain copies those partitions. Under a controller of another build, as in an upgrade, the first
node of this build gives them away (`Deputy`). A released node that is asked answers as before.

**Test.** The three stories of `SafetyStoriesTest` that name it, and
`UpgradeStoriesTest.itHaltsAtOnceIfATopicNeedsEveryNodeInSync`.

**What failed.** Going back to the released build on four real nodes halted. Its controller kept planning the seats back
onto the drained node, which was alone in its zone, and the plan that no new leader would seal counted against the stop.
Such a plan no longer counts, and stand-ins are given a leader of this build where there is one.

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

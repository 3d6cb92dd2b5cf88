# One cut link hid a node's clients from `retire`

**Found by.** A model tester, whose part was "review's leads", on real processes.

**How it showed.** `retire` succeeded while a producer depended on a healthy old node that the asked node could not
reach.

**Cause.** Only the nodes that the asked node saw up had to report their clients.

**Fix.** Every node that any node reaches, by [the census](last-copy-called-safe.md), must report.

**Cost.** `retire` waits until the link is mended, or is asked through another node.

**Test.** `SafetyStoriesTest.aClusterIsNotRetiredWhileOnlyOthersReachOneOfItsNodes`.

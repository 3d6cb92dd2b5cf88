# A lease could be renewed by a partition that had left the cluster

**Found by** a model's reading of [the fix for retired clusters](retired-in-cut-keeps-revoked-user.md). No release
had it.

**How it showed.** Only in the simulator. A node that was cut from the catalog's cluster, and got no routes, renewed its
lease after a move had emptied its own cluster. Such a cluster can be retired, and then hears of no revocation.

**Cause.** The node proved that its cluster was in use by a quorum read of a partition, and then looked at its own
route. The former leader forwarded the read to the other cluster, and the old route still said "here".

**Fix.** The route must be as new as that of the leader who answered (`AccessFences`).

**Cost.** A renewal that crosses a change of the route is tried again.

**Test.** `LeaseStoriesTest.aPartitionThatAnswersFromAnotherClusterIsNoProofThatThisOneIsInUse`, which failed before.
It was not run on real processes, as it needs single kinds of message to be held back.

# A cluster that was retired during a cut took a removed user for ever

**Found by** the model tester who read [the leases of level 5](cut-cluster-loses-lease.md). No release had it.

**How it showed.** A linked cluster with no partitions was cut off. `move start` from it, `retire` and `user remove` all
succeeded. Four leases later, all its nodes let the user log in and answered its Metadata.

**Cause.** A revocation does not wait for a retired cluster. So a cluster stopped renewing by itself once its copy of the
catalog showed a move that had emptied it. But that move can be started during the cut.

**Fix.** A renewal inside a cluster also needs a quorum read of a partition that the cluster keeps, as `retire` is refused
while there is one (`AccessFences`).

**Cost.** A cluster that has no partitions yet closes its clients in a cut that outlasts the lease, as it does below level 5.

**Test.** `LeaseStoriesTest.aClusterThatWasRetiredDuringTheCutRenewsNothing`. Three other stories there had an empty
cluster, and now first move a topic to it.

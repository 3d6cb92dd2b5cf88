# With logins on, a cluster that was cut from the catalog stopped after 30 s

**Found by** a model's reading of the manual, which gave it as the price of the lease.

**Cause.** Only a quorum of the catalog could renew a lease. Take two runs in which the clusters are cut apart. In one,
the catalog's side acknowledges a revocation, and in the other nothing happens. The other cluster sees the same in both,
and must stop in the first. So it must stop in the second, unless no revocation can be acknowledged during a cut.

**Fix.** That is now the rule. Before a revocation is acknowledged, every cluster's control partition stores a version
of the catalog that includes it (`AccessFences`). A node that has missed a renewal reads that fence through its own
cluster's quorum, and renews if its copy has reached it. It also asks a peer for what its copy lacks, as nobody feeds it
during a cut.

**Cost.**

- It needs feature level 5. Looking at the nodes' builds would not do: during a cut the catalog's side could go back to
  a build that acknowledges at once.
- While a cluster is down or cut off, no change of users and no revocation is acknowledged. It binds the catalog's side,
  and the far side honours the old right until the cut ends, where it used to stop within 30 s.
- A cluster that is abandoned while it is only cut off no longer stops by itself.
- A cluster that keeps no partition can be retired during a cut, and is then told of no revocation. So it still needs
  the catalog.

**Test.** `LeaseStoriesTest`, of which three stories failed before, and
`RevocationTest.aNodeThatCannotReachTheCatalogRenewsItsLeaseInItsOwnCluster`. The simulator's `RevocationsHold` checks
both kinds of renewal.

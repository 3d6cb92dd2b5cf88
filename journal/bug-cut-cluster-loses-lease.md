# With logins on, a cluster that is cut from the catalog stops after 30 s

**Found by** a model's reading of the manual, which gives it as the price of the lease. **It is open.**

**Cause.** A revocation holds everywhere within the lease, whatever the faults. Take two runs in which the clusters are
cut apart. In one, the catalog's side acknowledges a revocation, and in the other nothing happens. The other cluster sees
the same in both, and must stop in the first. So it must stop in the second, unless no revocation can be acknowledged
during a cut.

**What was considered.** That last way is sound: a change of access is acknowledged only once most nodes of every cluster
hold it, and a node renews its lease by asking most of its own cluster. It was not built, for two reasons.

- Nodes of earlier releases acknowledge without waiting, so it needs a new feature level.
- A leaked password could not be revoked while either cluster was down or cut off, and would work on the far side for as
  long as the cut lasted. Today it ends within 30 s.

A cluster that still has some way to the catalog's leader [now uses it](bug-one-link-lapses-leader.md).
`kafka.sasl.lease.ms` sets the trade for the rest.

**Test.** `CatalogStoriesTest.aClusterThatIsCutFromTheCatalogKeepsItsLease`, which is expected to fail.

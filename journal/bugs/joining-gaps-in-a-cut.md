# Three gaps in how a node copes without the catalog

**Found by** model testers and developers, as leads, and then shown in the simulator.

| How it showed | Cause | Fix | Test in `JoiningStoriesTest` |
|---|---|---|---|
| A node with no Kafka port kept the group shards that it won, so their groups had no coordinator | It [handed on](node-added-in-cut-never-serves.md) only users' partitions | It hands on shards too (`Handoff`) | `itHandsOnGroupShardsToo` |
| A node that had missed a topic never learnt of it, while the catalog had no quorum in its own cluster | [Peers taught](stale-catalog-in-a-cut.md) it only if the catalog was elsewhere | They teach it wherever that is (`CatalogTeachers`) | `aNodeIsAlsoTaughtInTheCatalogsOwnCluster` |
| A node that was upgraded while its cluster was cut from the catalog did not serve until the cut ended | Its copy had to name its very build | It serves unless its feature level has fallen, and enlists later (`CatalogContent.vouchesFor`) | `aNodeThatIsUpgradedInACutServesAndEnlistsLater` |

**What remains.** A node whose address has changed, or that restarts while the catalog has no quorum in its own cluster, waits for the
catalog. It votes and acknowledges meanwhile, if control has a quorum.

**Tried.** Letting a restarted node use its own copy in the catalog's cluster too (`Lifecycle.mayUseOwnCopy`). With three of the catalog's five members down among 11 nodes, it still did not serve.
Control had the same five members, and a node must read its floors through that quorum first, or an old disk could serve an ended leg.

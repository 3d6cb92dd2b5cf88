# A recovery from old backups made the running cluster delete everything

**Found by** the model tester of the operator's tools, on real processes, in three ways. A source went back to backups from before its target was linked: after it had
retired, or at other addresses. Or nodes that had been decommissioned were restored beside their successors. `recover` succeeded, and both sides took writes.
Once one running node restarted and greeted the restored ones, its whole side deleted its partitions, with acknowledged records and later topics.

**Cause.** Only a greeting tells restored nodes of [later ones](recover-ignores-later-linked-cluster.md), and nobody greeted a node that was gone for good.
When the sides met after all, the recovery's leaps passed for later facts.

**Fix.** A node keeps greeting its `seeds` and `link` addresses, gone or not, so `recover` there names a node with the later catalog. And each node says at which
version the catalog had enlisted it. No catalog drops a node, so one that is past that version and lacks it has forgotten it. Its node then neither hears nor
tells that one anything, and logs why.

**What failed,** on paper: taking no facts from retired or removed nodes, or no catalog that lacks the node's own cluster. Each covers only some of the three ways.

**Cost.** One more field in a node's state. Retired seeds are dialled until the config drops them, as after any restart, so `init` at their addresses hears the old realm.
A forgotten node rejoins only with an empty folder.

**What is left.** If no later node reaches the restored ones during `recover`, there are two realms that both take writes, until the operator stops one. Nodes of an
earlier release say no version, and are still overruled. A blank node hears both sides for a moment, and by reading could pass on a leapt route.

**Tests.** `StaleCatalogStoriesTest.norDoesOneWhoseClusterHasRetiredSince`, `aClusterThatARecoveryHasForgottenKeepsItsRecords`, `evenIfOneOfItsNodesStartsBlank` and
`aForgottenNodeIsHeardAgainOnceItIsBlank`. `andNoRecoveryForgetsOneThatIsOutOfReach` is expected to fail.

The check has since moved into [the comparison of lineages](../two-pasts.md), which covers blank nodes, and stops the restored side once the two meet.

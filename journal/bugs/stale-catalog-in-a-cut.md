# While the catalog's cluster was away, a node that came back stopped healthy partitions

**Found by** a model tester.

**How it showed.** A node that had been down while a topic was created served from its old copy of the catalog, was given
leaders of that topic, and refused their clients. A node with a new disk had no copy, never opened its Kafka port, and was
[given leaders too](node-added-in-cut-never-serves.md). Both lasted until the other cluster returned.

**Cause.** Only the catalog's leader and its relays feed the copies. A node asked its neighbours, who had all it lacked,
only to renew a lease, and only if it had a copy.

**Fix.** While the catalog's leader is in another cluster, and out of reach or without a quorum, each node asks one of its own
cluster twice a second for what it lacks (`CatalogTeachers`). Committed entries may come from anyone, so no rule of safety is touched.

**What failed.** The first fix asked only whether that leader was up. The model tester that reviewed it stopped the other
two members instead, and 3 of 12 partitions were stopped as before (`alsoWhileTheCatalogsLeaderRunsWithNoQuorum`).

**Cost.** Those two small messages a second, during such an outage. A node that the catalog has never enlisted still does
not serve until it is back.

**Test.** `JoiningStoriesTest.itsClusterTeachesItWhatItHasMissed`, which failed before in both cases. The tester's two
scripts now pass. Two stories of `abandon` need a node that stays untaught, and now keep the lessons from it.

# A creation that was held up for a whole decommission seated its topic on the removed nodes

**Found by** the model tester of the fixes of `decommission`.

**How it showed.** A node placed a topic, and a fault between the clusters held its change up for 2.3 s. Two nodes were decommissioned meanwhile.
The creation then succeeded, and 7 of its 30 partitions had both as members. They had no quorum once those were switched off.

**Cause.** The check before a removal sees only topics that reach the catalog first. A later one was refused on a retired cluster, but not on a removed node.

**Fix.** The catalog's leader refuses first legs on a node that is removed, or whose removal it has proposed (`CatalogService`). The fold is unchanged.

**Cost.** That client gets `REQUEST_TIMED_OUT`, and must ask again.

**What remains.** A leader of an earlier release does not check.

**Test.** `BusyCatalogStoriesTest.aCreationThatIsHeldUpSeatsNoRemovedNode`.

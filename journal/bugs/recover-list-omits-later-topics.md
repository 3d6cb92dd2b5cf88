# A restored node left later topics out of the list of losses

**Found by** the model tester of the operator's tools.

**How it showed.** Plain `recover` through a restored target said "nothing that clients see". With `--accept-loss` it then
gave up a whole partition.

**Cause.** A restored node keeps the backup's catalog until its control partition is recovered. The check for a later copy
ran only if the catalog was itself among the losses.

**Fix.** [The same referral](recover-ignores-later-linked-cluster.md) comes before every list.

**Cost.** A list polls the nodes twice.

**Test.** `StaleCatalogStoriesTest.aRestoredNodeGivesNoListThatLacksALaterTopic`.

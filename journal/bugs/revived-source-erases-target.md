# A retired source on old snapshots made the target delete acknowledged records

**Found by** a model tester, on real processes. The source ran for 20 s out of the target's reach. The target then dropped replicas, the move ran
again and filled them with the snapshot's state, and `verify` called them intact. In another form a blank target node joined a source that had been
recovered from old backups, and acknowledged writes that the target never got.

**Cause.** A route with a higher version was taken for a later fact of the same log. A blank node heard both sides, and preferred the jumped routes.

**Fix.** Nodes compare lineages before any message, and a member deletes only for a fact that it has folded: see [the design](../two-pasts.md).

**Tests.** `RevivalStoriesTest`, `TimelinesTest`, `StaleCatalogStoriesTest.aTargetNodeWithAnEmptyDiskJoinsItsOwnSide`, and the simulator's `revive` runs.
`norDoesASourceThatIsNotRetiredBelowLevel6` is expected to fail.

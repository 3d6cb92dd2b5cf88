# An earlier release recovered the catalog, and forgotten partitions started at offset 0

**Found by** the model tester of the recovery fixes, on real processes. Five nodes went back to backups, and one still ran the last release.
`recover` succeeded, and the upgrade was finished. A topic that was created again started at offset 0, and so did a partition that was added
again. `abandon` did the same when it knew of no lost data partition.

**Cause.** The node with the best copy makes the leap. Both commands refused an earlier release only for data partitions, but the catalog's
leap marks [where new partitions start](forgotten-topic-reuses-offsets.md). An earlier release writes no such mark.

**Fix.** They refuse it for the catalog too, and name the nodes. Every survivor must answer, and no earlier release gives its clock, so that
covers 0.1.0 as well.

**Cost.** More nodes may have to be started with this release first.

**What is left.** An earlier release ignores the file `restored`, so a restored cluster must be started with this one.

**Tests.** `RecoveryStoriesTest.norToRecoverTheCatalog` and `AbandonStoriesTest.norToGoOnWithTheCatalog`.

# `recover` and `abandon` waited for each other after a restore

**Found by** a model tester of the operator's tools.

**How it showed.** The target went back to backups from before `retire`, and the old cluster had been replaced by a signpost. `recover` waited for the old nodes,
and `abandon old` for the restored ones, which were running. Nothing served.

**Cause.** `recover` polls every cluster that the restored catalog has. `abandon` needs the survivors' control and the catalog, which only `recover` brought back.
By reading, the same held whenever one cluster was lost for good and another had lost most of its disks.

**Fix.** `abandon` lists those two among its losses, and recovers them without the lost cluster (`Abandonment.goOn`). `recover` then does the rest, and names that order
when a whole cluster is silent.

**Cost.** In this case the preview cannot list what only the lost cluster has, and says so.

**Rejected.** Letting `recover` pass over a silent cluster. One that is merely stopped may hold the best copies, so it takes the operator's `abandon`.

**Test.** `StaleCatalogStoriesTest.aClusterThatOnlyTheBackupsKnowIsAbandonedFirst`.

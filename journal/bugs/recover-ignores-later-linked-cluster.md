# `recover` destroyed topics on a cluster that was linked after the backup

**Found by** the model tester of the operator's tools.

**How it showed.** The source went back to a backup from before the target was linked. `recover` through one of its nodes
took the backup's catalog, though the target had the latest. A topic that lay wholly on the target was gone.

**Cause.** The clusters to poll came from the asked node's own catalog. `abandon` chose its survivors in the same way.

**Fix.** Both commands pass `CatalogReferral` first. If a running node of this realm is in a cluster that the asked node
does not know, the copies of the catalog are compared, and a node that is behind names the best. That replaces the
narrower check that `recover` had for its list.

**What is left.** If the later cluster is down as well, nothing on the restored disks names it. The manual says to start it.
It then [keeps its data](recovery-overrules-forgotten-nodes.md), apart from the recovered realm.

**Test.** `StaleCatalogStoriesTest.aBackupFromBeforeALinkForgetsNothingThatTheLinkedClusterKnows`.

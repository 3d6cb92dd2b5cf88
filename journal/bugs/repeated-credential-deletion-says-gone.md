# A repeated deletion called a credential gone while a cut-off cluster took it

**Found by** the model tester who read [the leases of level 5](cut-cluster-loses-lease.md). No release had it.

**How it showed.** During a cut, AlterUserScramCredentials timed out, as it should. The manual says to repeat it. The repeat
got `RESOURCE_NOT_FOUND` at once, and the far cluster went on taking the password.

**Cause.** That answer came from the catalog alone. Nothing was written, so nothing waited for the other clusters.

**Fix.** Such a deletion writes an empty change of the user, and gets `RESOURCE_NOT_FOUND` only once that binds every
cluster. DeleteAcls and `user remove` already wrote one.

**Cost.** Deleting a credential that never existed is recorded, and times out while a cluster is out of reach.

**Test.** `AccessAdminTest.aCredentialIsCalledGoneOnlyOnceThatBindsEveryCluster`.

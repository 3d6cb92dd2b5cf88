# Signposts sent a recovery from backups in a circle

**Found by** the model tester of the operator's tools.

**How it showed.** The target went back to backups from before `retire`. Its nodes said to ask a retired node, which said to
ask one that serves. With the retired nodes stopped, the command asked for them.

**Cause.** The restored catalog did not know of the retirement, so the signposts were polled, and had the best catalog.

**Fix.** A node that says it has retired keeps nothing, whatever the catalog says. That also covers one that was
decommissioned after the backup. The recovery goes on from the backups, and ends by naming the cluster to `abandon`.

**Cost.** The signposts' later catalog is not used, so it goes back with the rest, as the list says.

**Test.** `StaleCatalogStoriesTest.signpostsThatABackupTakesForMembersAreNotWaitedFor`.

# Repeating a denial with `kafka-acls.sh` succeeded while a cut-off cluster ignored it

**Found by** the model tester of the operator's tools, on real processes. In a cut, `--add --deny-principal` timed out, as it should. The manual says to repeat
it. The repeat printed "already exists" and exited with 0, and the denied user went on writing to the other cluster. No release had it.

**Cause.** The tool lists ACLs first, and creates none that is listed. That answer came from the catalog alone, as in
[an earlier bug](repeated-credential-deletion-says-gone.md).

**Fix.** The catalog notes when a denial is added, and when every cluster's fence has passed it. In between, a listing that has a denial raises the fences
itself, and fails if it cannot.

**What failed,** on paper: raising the fences for every such listing, or remembering that on each node. Denials could then not be listed in any cut.

**Cost.** One more field and one more entry of the catalog, at level 5. After a denial is added in a cut, listings that have any denial time out until that ends.

**Tests.** `AccessAdminTest.aDenialIsListedOnlyOnceItBindsEveryCluster`, `LeaseStoriesTest.aDenialThatWasAddedInACutIsBoundByTheFirstListingAfterIt` and
`oneThatWasAcknowledgedIsListedInALaterCutAfterRestartsToo`.

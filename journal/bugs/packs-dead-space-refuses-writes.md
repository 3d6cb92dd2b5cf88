# Dead records filled a `packs` disk whose retained records took 60% of it

**Found by** a model tester, with two topics of different retention on a small disk, and no fault.

**Cause.** A pack was rewritten only once half of it was dead, or the disk was low. The merge then took the disk into its reserve, so the node
refused writes for moments.

**Fix.** [Packs are grouped by expiry, dead bytes are bounded, and merges stay out of the reserve](../packs-by-expiry.md).

**Tests.** `AgeingTest`, and `MergePolicyTest.noMergeMakesADiskFull`.

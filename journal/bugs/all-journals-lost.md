# With every journal lost, whole stores could not be recovered

**Found by** the model tester of the operator's tools.

**How it showed.** All three journals were deleted. `recover` said only to ask a node that had kept its disk.

**Cause.** Each store has a copy of the last checkpoint, with the catalog, but only a restore reads it. A start without a journal set the store aside and deleted that copy.

**Fix.** The copy stays until the node has found its realm again; keeping it for good failed five stories about space. A folder that is marked as restored goes back to the store that it set aside, if its node has found no realm since (`Restore.undoBlankStart`).
`recover` names that step.

**What is left.** Topics, users and commits since the last checkpoint were only in the journals, and so were the records that no store had written yet.
On real processes, 389 of 400 records came back.

**Tests.** `RestoreTest.aBlankOneThatNoRealmHasTakenInGoesBackToTheStoreThatItSetAside`.

# The new command could not slow or undo a move through nodes of 0.1.0

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** `move limit` failed with "unknown field 'maxWaitMs'", and `move back` for want of a plan.

**Cause.** The one sent fields that were not set. The other insisted on printing a plan, which 0.1.0 cannot make.

**Fix.** Only the fields that are set are sent, and `move back` goes on without a plan if no node can give one.

**Cost.** None.

**Test.** `OperatingTest.nodesOfTheFirstReleaseAreSentNoNewFieldAndNeedNoPlanToGoBack`.

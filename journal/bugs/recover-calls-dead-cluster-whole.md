# Recover called a cluster whole that had no disk left

**Found by** the model tester of the operator's tools. It said "Every partition has a quorum", and `abandon` sent the operator
back to it.

**Cause.** A round left out, silently, each cluster with no copy of its control partition.

**Fix.** Once all else is recovered, it fails and names `abandon`. That now says to stop blank nodes. It costs nothing.

**Test.** `RecoveryStoriesTest.aClusterWithNoDiskLeftIsNotCalledWhole`.

# `move wait` failed after `abandon`, if a start had been refused before it

**Found by** the model tester of the operator's tools.

**How it showed.** In the runbook for a lost cluster, `move wait` said that the move last asked for had not started.

**Cause.** It looked only at the record's entries about moves, though an abandonment starts a move too.

**Fix.** An `abandon` that accepted the loss counts as a start (`Admin.failedStart`). A plain one does not.

**Test.** `OperatingTest.butOneAfterAnAbandonmentIsAboutItsMove`.

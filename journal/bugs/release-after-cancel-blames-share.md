# After a cancel, `move release` blamed a `--share`

**Found by** a model tester of adoption.

**How it showed.** The refusal asked for a move with no `--share`, though the move had none.

**Cause.** One refusal served both causes.

**Fix.** It says that the move was cancelled.

**Test.** `AdoptionStoriesTest.onlyWholeTopicsAreReleasedAndThenNoWayBackIsShown`.

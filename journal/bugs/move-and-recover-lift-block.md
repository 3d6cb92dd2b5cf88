# A move or a recovery silently lifted a user's block

**Found by** a model tester of the operator's tools.

**How it showed.** A user who was blocked in the only cluster wrote again after a move and `retire`, and no step had named her. Another, blocked
after the backup, wrote again after a `recover` whose list said "nothing that clients see".

**Cause.** Blocks are kept in a cluster's control partition, which no move takes. Neither the plan, `retire` nor the list of losses knew of them.

**Fix.** Nodes tell their cluster's blocks when they are counted. `move start` and `retire` refuse while the source blocks a user that the target
does not (`BlocksLeftBehind`). `move back` may be urgent, so its plan only warns. `recover` lists the latest blocks among its losses: they are in no backup, so it cannot keep them.

Copying the blocks was weighed and not tried. Two clusters' blocks have no common order, so a copy could undo a later unblock.

**Cost.** One command for each such user, and one more poll in `retire`. The check needs a node of this build in each cluster, and one of the source that answers
within a second. So the blocks of a cluster that is abandoned, or stopped before `retire`, still end with it.

**Test.** `LeaseStoriesTest.neitherAMoveNorARetirementLeavesABlockBehind`. Only the tester's script checks the row of `recover`.

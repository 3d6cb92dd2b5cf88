# A move, a recovery or an abandonment silently lifted a user's block

**Found by** a model tester of the operator's tools.

**How it showed.** A user who was blocked in the only cluster wrote again after a move and `retire`, and no step had named her. Another, blocked
after the backup, wrote again after a `recover` whose list said "nothing that clients see".

**Cause.** Blocks are kept in a cluster's control partition, which no move takes. Neither the plan, `retire` nor the list of losses knew of them.

**Fix.** Nodes tell their cluster's blocks when they are counted. `move start` and `retire` refuse while the source blocks a user that the target
does not (`BlocksLeftBehind`). `move back` may be urgent, so its plan only warns.

That left the blocks of a cluster that is abandoned, or silent at `retire`, and those that `recover` lost with control. So from level 11 the catalog has a copy of each
cluster's list (`BlockTable`). The command makes it, and waits for that for at most 1 s. After a cut the controller makes it. A node goes by the higher version of the two.
The entry that retires a cluster turns its copy into blocks of the whole realm, which `user unblock` in any cluster lifts.

| Option | Verdict |
|---|---|
| Copy the source's blocks into the target's control | Two clusters' blocks have no common order, so a copy could undo a later unblock. In the catalog the retirement and the unblock have one |
| Keep blocks only in the catalog | A block is for a cluster that cannot reach it |
| Give them only to the heir | Partitions go on wherever their best copies are, and any node forwards |

**Cost.** One command for each such user before a move, and one more poll in `retire`. A block in a cut takes 1 s longer. In a realm of three clusters, the third comes to block the user too.

**What is left.** A block that is made in a cut ends with its cluster if that is lost before the cut ends, as no other disk has heard of it.

**Tests.** In `LeaseStoriesTest`: `neitherAMoveNorARetirementLeavesABlockBehind`, `aBlockOutlastsTheClusterThatIsAbandoned`, `soDoesOneFromACutThatHasEnded` and
`aBlockOutlastsARecoveryFromAnOlderCopyOfControl`.

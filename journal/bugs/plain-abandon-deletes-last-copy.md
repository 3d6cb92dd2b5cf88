# Listing what abandon would do deleted the last copy

**Found by** the model tester of the operator's tools. The second listing said "starts empty" of what the first had kept.

**Cause, fix and cost** are [those of plain recover](plain-recover-deletes-last-copy.md).

That was not enough. The script still lost the copy, now before the listing: a node whose members are down asks its peers
for the route. So a node that only hears that a partition has left it keeps its replica until it sees a quorum of the new
members. That costs the disk space for as long.

**Tests.** `AbandonStoriesTest.aListingDeletesNoCopyThatItsPartitionHasLeft` and
`aNodeThatHearsOfAReleaseKeepsItsCopyWhileTheMembersAreGone`.

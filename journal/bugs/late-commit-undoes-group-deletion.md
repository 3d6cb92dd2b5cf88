# A commit that its client had given up brought a deleted group back

**Found by** a model tester (groups).

**How it showed.** A node woke from a pause and forwarded an old commit, after the group had been deleted. The group was
back, at the older offset.

**Cause.** A deletion forgot the group's committers, and only deletions by earlier terms were fenced.

**Fix.** A term remembers its deletions (`Deletions`), and one counts as the last change of every offset that the group
lacks. If the name is used again, the token goes into the new group's entry in the topic index, so that later terms
fence its other partitions too.

**Cost.** Two optional fields in that entry. A non-member whose connection is older than the deletion is refused once,
retriably, unless it counts as an [admin client](long-lived-admin-refused.md).

**Test.** `LateRequestTest.aCommitDoesNotUndoADeletionOfThisTerm`.

# Listing what recover would do deleted the best copy

**Found by** the model tester of the operator's tools. A node had missed a release, and so had the last copy. Plain `recover`
through that node listed it, and deleted it.

**Cause.** The poll put the routes that it found into the node's own table. The latest did not name the node, so it
dropped its replica.

**Fix.** `Inventory` has a table of its own, for both commands. A listing now also flushes what it lists as kept.

**Cost.** A copy of the route table for each round, and a flush on each node.

**Test.** `RecoveryStoriesTest.aListingDeletesNoCopyThatItsPartitionHasLeft`.

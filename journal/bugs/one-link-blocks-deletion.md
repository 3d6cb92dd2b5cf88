# With one link to the controller down, a topic could not be deleted

**Found by** a model tester who followed the review's leads.

**How it showed.** With the link between the controller and one other node cut, a deletion timed out and the name stayed taken, though every partition had a quorum.

**Cause.** The controller steered only the partitions whose leaders it reached itself.

**Fix.** It also steers those whose leader another member reaches, and its calls go through that member. Control's leader also makes way for a member that reaches all others. See [the move that one link stopped](one-link-stops-move.md) for the cost.

**Test.** `BrokenLinkStoriesTest.writesCommitsTopicChangesAndAMoveGoOn`.

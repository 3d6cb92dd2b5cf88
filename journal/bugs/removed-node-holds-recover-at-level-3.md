# A decommissioned node's old feature level held up `recover`

**Found by** the model tester of the operator's tools.

**How it showed.** A node was decommissioned at level 3 and ran on as a signpost. `recover` then tried to raise the level in
every round, and never ended.

**Cause.** It waited for every running node of the cluster to report level 4. A signpost no longer follows the catalog.

**Fix.** It asks only the nodes that it polls, which leaves signposts out.

**Test.** `StaleCatalogStoriesTest.norIsOneThatStoppedFollowingAtAnEarlierLevel`.

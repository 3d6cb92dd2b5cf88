# `move cancel` sent new topics to the cluster that everything had left

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** After a move out and back, and a cancel, new topics started on the empty target.

**Cause.** The catalog's fold sets the home to a cancelled move's source, however far the move got.

**Fix.** The fold must stay as released nodes have it. So `MoveScope.home` believes it only during a move of everything,
and otherwise takes the cluster that has the catalog, which moves last. Creations that overlap also no longer share a
placer across a change of home or nodes.

**Cost.** A node of an earlier build still places by the catalog's record.

**Test.** The two tests of new topics in `RepeatedMoveStoriesTest`.

# `decommission` counted the topics of other clusters

**Found by** a model that was fixing the verdicts of safety.

**How it showed.** A topic with four replicas on one cluster kept another, of four nodes, from giving one up.

**Cause.** The catalog's fold refuses too small a cluster, and does not know where topics are.

**Fix.** The asked node puts in the change the widest topic that each cluster has, or that a move is to bring it, with
the version of the catalog at which it looked. An old route can at worst let a decommission begin and wait: the removal
itself still needs every seat gone.

**Cost.** The fold changes, so it needs feature level 5.

**Test.** `SafetyStoriesTest.aTopicOnAnotherClusterDoesNotBarADecommission`, and `aTopicThatAMoveIsToBringBarsADecommission`
for the other direction.

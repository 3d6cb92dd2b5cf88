# decommission took a held source below a topic's replicas

**Found by** the model tester who read the changes to moves and `decommission`. No release had it.

**How it showed.** A move of a topic with four replicas was held, between clusters of four nodes. `decommission` of a source
node succeeded, and `move back` was then blocked, as the topic would lose a replica.

**Cause.** From level 5, `decommission` counts only the topics that a cluster has or is to get. It left out standbys.

**Fix.** It counts them while the hold lasts.

**Cost.** To shrink a held source that far, first run `move release`.

**Test.** `SafetyStoriesTest.soDoesOneThatHasStandbysOnTheCluster`.

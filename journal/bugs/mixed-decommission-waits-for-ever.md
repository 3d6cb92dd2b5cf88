# A decommission could wait for good under a controller of the previous release

**Found by** the model tester of the operator's tools.

**How it showed.** The controller ran `dee16b6c`, and the other nodes this build. A node was added, and decommissioned while
seats still spread to it. In two of five runs the command kept saying that partitions were on it.

**Cause.** A leader of this build holds back a plan that would seat a leaving node. Only a controller of this build withdrew
such a plan.

**Fix.** While the leaving node's controller runs another build, the leader withdraws the plan itself (`Deputy`). A partition
refuses the later of two plans, so the two cannot undo each other.

**Rejected.** Overlooking such plans is unsafe, as a leader of the previous release carries them out.

**Cost.** Each upgraded node looks at the routes twice a second during such a decommission. A `--copy-first` plan that is
withdrawn starts its copy again.

**Test.** `DrainStoriesTest.aLeaderWithdrawsAPlanOnALeavingNodeThatAnEarlierControllerLeavesStanding`. The tester's script then
passed six times of six.

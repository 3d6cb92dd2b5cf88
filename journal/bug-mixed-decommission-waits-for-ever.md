# A decommission can wait for good under a controller of the previous release

**Found by** the model tester of the operator's tools. It is open.

**How it showed.** The controller ran `dee16b6c`, and the other nodes this build. A node was added, and decommissioned while
seats still spread to it. In two of five runs the command kept saying that partitions were on it.

**Cause,** by reading. A leader of this build holds back a plan that would seat a leaving node. Only a controller of this
build withdraws such a plan.

**Why it is left.** Nothing is lost, and the command can be run again after the upgrade. Overlooking such plans would be
unsafe, as a leader of the previous release carries them out.

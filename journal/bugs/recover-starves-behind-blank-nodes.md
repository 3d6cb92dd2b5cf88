# `recover` never reached the survivor behind blank nodes

**Found by** the model tester whose part was recovery, on real processes. Four of five nodes were blank, and stood first in `--admin`. Every run
gave up with "ask one that kept its disk". That answer also hid the survivor's, which named a node that was down.

**Cause.** A blank node tried for 4 s to record the request in the lost catalog before it refused, and the command has 15 s for all nodes.
The command then showed the first refusal.

**Fix.** A node with no catalog does not try to record `recover` or `abandon`. The command prefers any answer to one that refers to another
node. It costs nothing.

**Tests.** `GateTest.aBlankNodeSpendsNoTimeOnRecordingARecoveryThatItWillRefuse` and
`OperatingTest.aBlankNodesReferralDoesNotHideWhatTheSurvivorSays`.

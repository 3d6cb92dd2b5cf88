# Metadata that had awaited a quorum could wait for room without end

**Found by** reading [the fix that made it take turns](metadata-storm-kills-new-leader.md), and then shown by the test.

**How it showed.** Clients that did not read filled the node's room for answers while a Metadata request awaited a quorum. It got no answer.

**Cause.** Such clients are closed only while somebody waits in line for that room. `AnswerTurns` looked again every 20 ms instead, so nobody did.
DescribeConfigs and the listings of ACLs and users took the same turns.

**Fix.** A turn waits in that line.

**Cost.** None.

**Test.** `MisbehaviourTest.theyAreClosedForAnAnswerThatHasAwaitedAQuorumToo`.

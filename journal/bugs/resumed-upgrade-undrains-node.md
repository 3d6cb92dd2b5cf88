# A resumed upgrade undrained a node that an operator had drained

**Found by** the model tester of the operator's tools, on real processes. An upgrade halted at a node. One operator drained that node, and was told that it was
safe to stop. Another ran the upgrade again, which undrained it and restarted the next. With both off, writes stopped. A cancel undrained it too.

**Cause.** The catalog has one duty for both kinds of drain, and an upgrade lifts it for its whole wave.

**Fix.** A drain takes its nodes out of a halted upgrade's wave before it answers, as [a cancel does](cancel-undrains-restarting-node.md). They stay drained,
and the upgrade halts on them until they are undrained. No fold changes, but a drain that an earlier release serves is still lifted.

**Cost.** After such a drain the operator must undrain.

**Test.** `UpgradeStoriesTest.aNodeThatAnOperatorDrainsInAHaltStaysDrained`.

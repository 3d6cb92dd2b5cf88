# After a recovery, an upgrade could not go back

**Found by** a model tester of the changes to the operator's verdicts. No release had it.

**How it showed.** Three nodes of the last release were recovered, written to and upgraded. On the way back the last node
never drained: its partitions "have records that only nodes [1003] hold". The upgrade halted.

**Cause.** In a [census](last-copy-called-safe.md), each node listed the gap of a recovery as stored, so that nobody
would wait for it. A released build lists only what its store has. Among such nodes, an upgraded one seemed the only
holder of the gap.

**Fix.** A node that is to stop lists only what its store has. It has no cost.

**Test.** `SafetyStoriesTest.theGapOfARecoveryDoesNotKeepANodeAmongReleasedBuilds`. Its first form passed without the fix,
because a history's end stays before a gap until a batch follows.

# `abandon` restarted lost partitions on a cluster that a move had emptied

**Found by** the model tester of the operator's tools, as a lead.

**Cause.** Of several surviving clusters it took the oldest, which is the one most likely to be waiting for `retire`.

**Fix.** It takes the one on which new topics start, or if that is lost, the one that keeps most partitions. It costs nothing.

**Test.** `AbandonmentTest.whatIsLostStartsAgainOnNoClusterThatAMoveHasEmptied` for the rule, and the test of that name in `AbandonIT`, on
three clusters.

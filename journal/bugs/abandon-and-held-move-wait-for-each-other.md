# `abandon` of a third cluster and a held move waited for each other

**Found by** the model tester of the operator's tools.

**How it showed.** History was still being copied from `a` to `b` when a held move from `b` to `c` began, and `a` was lost. `abandon a`
said to finish and release that move first. `move wait` and `move release` waited for `a` to retire.

**Cause.** [The earlier fix](abandon-waits-for-move-that-waits.md) left out holds. An ordinary retirement keeps the move and its hold,
but was not used while any route named the lost cluster for its history. Only the retirement removes that name.

**Fix.** History on the lost cluster does not stand in the way, since every loss has been written off by then. It costs nothing.

**Test.** `AbandonmentTest.norDoesItKeepTheLostClusterFromRetiringBesideAHold`. It tests only the rule, as the simulator has two clusters.

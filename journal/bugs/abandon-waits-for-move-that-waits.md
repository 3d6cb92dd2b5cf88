# `abandon` waited for a move that was waiting for it

A model tester found it on real processes. Cluster `a`, which had the catalog and the groups, was lost while `b` was moving
to `c`. `abandon a` salvaged its partitions onto `b`, and refused to retire `a` until that move had finished. The move
took them on to `c`, where they drained for good. `move release` and `move cancel` did not help.

A partition with history on a lost cluster is released only once that has retired. The rule that keeps another move from
being ended counted it as a reason to wait.

Such a partition now holds nothing up once its writes have changed sides. A hold, or a partition that has yet to move,
still does, and the operator can end both. The cost is that the abandonment then replaces that move's record.

Test: `AbandonmentTest.aPartitionThatDrainsUntilTheLostClusterRetiresDoesNotHoldThatUp`, which tests only the rule.

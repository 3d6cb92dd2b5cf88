# A planned move made a group forget its members' other assignors

**Found by** a model tester (public reports).

**How it showed.** After a move, a consumer that offered only `cooperative-sticky` died with
`INCONSISTENT_GROUP_PROTOCOL`, though all members offered it.

**Cause.** [That of the orphaned partitions](downgrade-then-move-orphans-partitions.md): Kafka logs only the chosen
one.

**Fix.** The roster has them all. A group that an earlier build logged has no roster, so a join that does not fit it
starts a rebalance and is told to try again.

**Cost.** In such a group, a join that really does not fit causes one rebalance.

**Test.** `RosterTest.afterEveryOperationACoordinatorLoadedFromTheLogAnswersAlike` and
`aGroupThatAnEarlierBuildLoggedAsksItsMembersForTheirAssignors`.

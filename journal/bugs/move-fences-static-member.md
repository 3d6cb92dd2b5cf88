# A planned move fenced a restarted static member

**Found by** a model tester (public reports).

**How it showed.** A static member that had been given a new id in a rebalance died with `FENCED_INSTANCE_ID` at the
next coordinator.

**Cause.** [That of the orphaned partitions](downgrade-then-move-orphans-partitions.md): the new id was only in
memory.

**Fix.** The roster has it before the join is answered.

**Cost.** See there.

**Test.** `RosterTest.aStaticMemberThatWasGivenANewIdInARebalanceIsNotFenced`.

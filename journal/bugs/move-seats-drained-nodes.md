# Partitions were seated on nodes that had been called safe to stop

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** A move put 11 partitions on two drained nodes, and switching those off stopped them.

**Cause.** No placer but the balancer looked at duties. SIGTERM also counted on a drained member for its quorum.

**Fix.** `Placer.takesSeats` is the one test for moves, repairs, decommissions and stand-ins. A leader seals no plan
that would seat a drained node, and the controller makes such a plan anew. A stop counts planned seats too. A new topic
names a drained node only if its zone has no other, and counts it as down.

**Cost.** A move, repair or decommission waits for an `undrain` if only drained nodes could take the seats, and says so.
A topic cannot be created while most of the nodes that it needs are drained.

**Test.** `SafetyStoriesTest.neitherAMoveNorANewTopicNorARepairSeatsADrainedNode` and
`aSignalLeavesAQuorumBesideANodeThatWasCalledSafe`.

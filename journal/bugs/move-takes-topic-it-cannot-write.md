# A move took a later topic to a cluster that could not write to it

**Found by** a model tester (topic configs in a move).

**How it showed.** A topic with five replicas and `min.insync.replicas=4` was created after its wave was done. It was moved to three nodes, where
every write failed.

**Cause.** Only the check at the start compared replicas with the target's size.

**Fix.** The move records whether fewer replicas were accepted. `Mover` asks `Placer.isTooSmallFor` before each handoff, as the first check does, and
`move status` names what stays. A move that an earlier release started goes on as before, as nothing says what it accepted.

**Test.** `SmallTargetStoriesTest.aLaterTopicThatWouldLoseReplicasStaysUntilThatIsAccepted`.

**The fix's own bug.** A repeated `move start` without the flag took the acceptance back, and the move stuck. A simulator seed showed it. The acceptance now
lasts: `aRepeatedStartKeepsTheAcceptanceOfFewerReplicas`.

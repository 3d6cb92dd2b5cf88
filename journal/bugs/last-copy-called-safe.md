# The only holder of a history was called safe to stop

**Found by.** A model tester, whose part was "operator's tools", on real processes.

**How it showed.** Three disks were replaced in turn, each after `drain` and `safe-to-stop` had exited with 0. 6,250 of
10,000 acknowledged records were lost.

**Cause.** Every verdict came from the asked node's own routes and links. A member that returns on an empty disk is
renewed in its own seat, so no route shows that it lacks the history.

**Fix.** A yes now rests on a `Census`: after the question, every node says what it leads, which offsets it stores and
whom it reaches. A route counts only if its leader confirms it, with a quorum and a current catalog. `Hazards` refuses a
stop if the nodes that stay do not have, between them, all that the stopping ones have. Silence is a no. `safe-to-stop`,
`drain`, `decommission`, `move release`, `retire`, an upgrade's steps and SIGTERM all use it. The question is the
`holdings` inquiry that both releases answer, with an optional field that makes a new node's answer shorter.
A node of a released build still judges alone. So the command asks a new node if `--admin` lists one, and does not take
an old node's yes after its no.

**Cost.** One answer from every node for each yes, with a route for each partition. The node's own view is tried first,
so a wait for a drain costs nothing more. A drain or SIGTERM (up to its 25 s) now waits for a refill.

**Test.** `SafetyStoriesTest.theLastHolderOfAHistoryIsNotSafeToStopUntilOthersHaveCopiedIt`,
`aSignalWaitsWhileOthersCopyFromTheLastHolder`, and `whatIsCalledSafeCanBeStopped`, which weakens a realm at random,
stops what is called safe and reads everything. 14 of its 16 seeds failed before.

**What failed.** Refusing while any partition is unreleased, as the tester suggested, would have stopped every drain for
the hours of a move, and missed the emptied source.

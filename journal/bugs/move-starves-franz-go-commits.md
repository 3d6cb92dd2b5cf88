# A member's heartbeats and commits locked each other out after a move

**Found by** a model tester of clients and connectors.

**How it showed.** 150 franz-go groups with KIP-848 committed through a planned move. 26 commits took over 3 s, and 5 failed after 30 s with `COORDINATOR_LOAD_IN_PROGRESS`.

**Cause.** A request by a connection that is older than the coordinator's term is refused once, and its retry passes. A connection remembered only its last refusal. franz-go sends both kinds by one
connection with the same back-off, so each refusal replaced the other, and nothing counted as a retry.

**Fix.** One refusal is kept for each kind of request (`AwaitedRetries`). The retry of an older one cannot take back what a newer one has shown. It costs nothing.

**Test.** `MemberEpochTest.aRefusedHeartbeatAndARefusedCommitBothPassAtTheirRetries`.

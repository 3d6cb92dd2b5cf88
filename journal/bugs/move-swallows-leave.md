# Java members that closed during a planned move lost their leave

**Found by** a model tester of this round.

**How it showed.** In 12 and 13 of 48 groups, a member that closed within 4 s of a move's start kept its partitions for
its whole session of 45 s.

**Cause.** A classic member is sent on by closing its connection 50 ms after a commit. The commit of a member that is
closing set that off too, and the close fell between it and the leave. Apart from that, Java sends no leave while it is
looking for its coordinator.

**Fix, in part.** No close follows a commit that came earlier than the last gap foretold. In one run after that, 1 of 32
classic groups and 4 of 16 KIP-848 groups were still hit, on a crowded machine.

**Still open.** A member must be sent on at some moment, and for one lookup it then has no coordinator, as on Kafka. The
old node could leave in its name if the client hangs up just then. But that node closes a classic member's connection
itself, and a KIP-848 member's after 1 s, which is less than `close()` may take. Evicting whoever has not turned up
within a few heartbeats would evict paused members inside their sessions.

**Cost.** A member whose commits are irregular is sent on a few commits later.

**Test.** `CommitRhythmTest.theCommitOfAMemberThatClosesComesEarly`. What is open is
`MemberEpochTest.aMemberThatClosesJustAsItIsSentOnDoesNotKeepItsPartitions`, which is expected to fail.

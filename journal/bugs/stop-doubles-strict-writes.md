# One node's stop doubled plain batches that needed every member

**Found by** a model tester of the write path's fixes.

**How it showed.** With `min.insync.replicas=3` on three nodes, each of 4 stops of one node for 14 s stored a few records of a producer without
idempotence twice.

**Cause.** [The fix for stops](realm-stop-doubles-plain-writes.md) asked only whether a majority stays. Leaders went on appending batches that needed
the leaving member.

**Fix.** The check before the append counts no member that is leaving.

**Test.** `LastWritesStoriesTest.soIsOneThatNeedsTheOnlyMemberThatStops`.

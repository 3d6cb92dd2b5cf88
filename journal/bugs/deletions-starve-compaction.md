# Steady deletions stopped compaction

**Found by** reading, while [the same mistake in retention](retention-starves-compaction.md) was fixed.

**How it showed.** In the simulator, a `compact,delete` partition with a `DeleteRecords` after each of 200 writes swapped nothing in.

**Cause.** A `Trim` of a pass's inputs ends it, and every pass begins with the oldest chunk.

**A fix that was taken back.** Once a deletion had ended a pass, the next ones waited at the leader for up to 20 s. A model tester then lost 40,000 records:
its deletion had timed out, the topic had been set to `compact`, and the deletion went ahead 11 s later. That is worse than a stalled compaction.

**Fix.** The wait is now at the port, before the request is judged at all (`DeletionTurn`). Once a deletion has ended a pass, the leader answers "not yet" to
a barrier that asks about the next, until the next pass has swapped those chunks. The sender, the ACLs and the policy are checked after that, as for any request.

**Cost.** A deletion from a `compact,delete` topic takes one more round trip, and can wait for half of its timeout, up to 15 s.

**What is left.** It then goes ahead, so a pass that needs longer to get past it still ends. A request that deletes up to the end never waits, as it would take later records too.

**Tried for that, and taken back.** After a deletion that could not wait, the next pass took one new chunk, and each success doubled that. With reads of 200 ms and a wait of 3 s,
`alsoIfAPassOverAllRecordsTakesLongerThanADeletionWaits` still had no swap. Why was not traced. It is expected to fail.

**Tests.** `CompactionStoriesTest.steadyDeletionsAndCompactionBothMakeProgress`, which sends all 200 deletions through the port's own `DeletionTurn` and demands that each succeeds, and three in `CompactedTopicTest`.
On real processes, 30 s of writes and deletions showed cleaned records at 9 looks, and at none with the last release. The longest deletion took 1.8 s.

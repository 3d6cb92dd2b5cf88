# Steady deletions stopped compaction

**Found by** reading, while [the same mistake in retention](retention-starves-compaction.md) was fixed.

**How it showed.** In the simulator, a `compact,delete` partition with a `DeleteRecords` after each of 200 writes swapped nothing in.

**Cause.** A `Trim` of a pass's inputs ends it, and every pass begins with the oldest chunk.

**A fix that was taken back.** Once a deletion had ended a pass, the next ones waited at the leader for up to 20 s. A model tester then lost 40,000 records:
its deletion had timed out, the topic had been set to `compact`, and the deletion went ahead 11 s later. That is worse than a stalled compaction.

**Left to try.** The leader could answer "not yet", so that the port checks the sender and the policy before each try. Or a pass could keep deleted chunks until it
ends, which changes every replica's fold.

**Test.** `CompactionStoriesTest.steadyDeletionsAndCompactionBothMakeProgress` is expected to fail.

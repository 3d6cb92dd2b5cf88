# Steady deletions stopped compaction

**Found by** reading, while [the same mistake in retention](retention-starves-compaction.md) was fixed.

**How it showed.** In the simulator, a `compact,delete` partition with a `DeleteRecords` after each of 200 writes swapped nothing in.

**Cause.** A `Trim` of a pass's inputs ends it, and every pass begins with the oldest chunk.

**Fix.** They take turns (`Deletions`). Once a deletion has ended a pass, the next ones wait until the following pass has swapped their chunks.
Keeping deleted chunks until the pass ends would need no wait, but changes every replica's fold.

**Cost.** Such a `DeleteRecords` waits for up to 20 s. None waits while a disk needs the room, or behind 1,000 others.

**What is left.** A pass that needs over 20 s to reach the deleted chunks is still ended.

**Test.** `CompactionStoriesTest.steadyDeletionsAndCompactionBothMakeProgress`.

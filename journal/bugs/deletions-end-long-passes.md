# Steady deletions end every long pass of compaction

**Found by** reading, while [deletions were made to take turns](deletions-starve-compaction.md).

**How it shows.** In the simulator, a slow pass swaps nothing in under a `DeleteRecords` every 2 s. Without them it does.

**Cause.** A deletion waits for at most 20 s, as its client waits for 30. It then removes a chunk of the pass's inputs, which ends the pass.

**Open.** Keeping deleted chunks until the pass ends would fix it, but changes every replica's fold. That was not tried.

**Test.** `CompactionStoriesTest.aLongPassEndsUnderSteadyDeletions`, which is expected to fail.

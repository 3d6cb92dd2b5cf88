# A very slow disk served nothing

**Found by** a model tester of the fixes for transactions and reads.

**How it showed.** With 150 ms for each block and fetches of 10 MiB, kcat got no record in 70 s, where the release before gave 1,564. No release had
this.

**Cause.** [The fix for hung reads](hung-read-stops-searches-and-copies.md) gave up every read of over 15 s, though each one ended.

**Fix.** A disk that has lately ended a slow read gets 2 minutes, which is longer than clients wait. Timing each block would be more exact, and was
not built.

**Cost.** If such a disk then hangs, its readers wait that long.

**Test.** `HungReadStoriesTest.aSlowDiskWithTheOnlyCopyIsWaitedForTheSecondTime`.

# Deleted values outlived the maximum lag by the whole minimum lag

**Found by** a model tester (compaction).

**How it showed.** With lags of 40 and 50 s, a deleted value was served for 95 s.

**Cause.** The open chunk was cut only once a pass was due, and then waited until its youngest record had the minimum lag.

**Fix.** The chunk is also cut once it spans the difference of the lags, or a 64th of the minimum if that is more.

**Cost.** If the lags are nearly equal, the maximum is still passed by up to a 64th, and a partition has up to 64 small chunks.

**Test.** `CompactionStoriesTest.theMinimumLagDoesNotAddToTheMaximum`.

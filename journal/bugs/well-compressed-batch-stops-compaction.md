# A well-compressed batch stopped compaction

**Found by** a model tester of stock clients.

**How it showed.** Twenty similar documents of 3 MB came in one batch of 700 KB, at zstd's level 19. Once one was overwritten, every pass failed at that batch.

**Cause.** What was left was compressed at the default level, whose window misses the repeats, and outgrew the largest batch.

**Fix.** A batch that grows past twice its size and 1 MiB is compressed again at a high level, and for zstd with the window of its producer's frame and long-distance matching.
Splitting it would have multiplied its size on disk. Keeping it whole would have needed its keys' tombstones kept too, and every build to agree on that.

**Cost.** Such a batch takes the cleaner's thread longer, and zstd's tables and window outside the heap. One that still does not fit stops the pass as before. [Large lz4 blocks](lz4-batch-stops-compaction.md) did.

**Test.** `CleanerWorkerTest.aBatchThatItsProducerCompressedHardStaysSmall`.

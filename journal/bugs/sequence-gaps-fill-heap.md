# Skipped sequences filled the heap

**Found by** a model developer, from a model tester's lead.

**How it showed.** About 5,000 producer ids each sent one batch with a skipped sequence to 200 partitions. Nothing was
stored, and within 25 s a node of 256 MiB exited with `OutOfMemoryError`.

**Cause.** A leader remembers since when each producer has had a gap. Only each partition had a limit, of 50,000.

**Fix.** A node's partitions share one gap for each 4 KiB of heap. Past that, one with more than four forgets its oldest.

**Cost.** A producer whose gap is forgotten retries for longer before it hears that the gap is real.

**Test.** `OutOfOrderBatchesTest.allOfANodesPartitionsShareItsRoomForGaps`.

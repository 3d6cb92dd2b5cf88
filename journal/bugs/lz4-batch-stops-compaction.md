# An lz4 batch with large blocks stopped compaction

**Found by** a model tester who reviewed [the fix for zstd](well-compressed-batch-stops-compaction.md).

**How it showed.** kafka-go wrote 600 similar values of 60 kB in one batch of 690 kB. Once one was overwritten, every pass failed at that batch.

**Cause.** Go writes blocks of 4 MB. The cleaner wrote Kafka's independent blocks of 64 kB, in which no level finds the repeats.

**Fix.** The second try uses the block size of the producer's frame.

**Cost.** That try takes up to 8 MB more heap.

**What is left.** A batch that still does not fit stops the pass. Snappy from an encoder that looks further back than 64 kB may be one, and was not tried.

**Test.** `CleanerWorkerTest.soDoesOneInLargeLz4Blocks`.

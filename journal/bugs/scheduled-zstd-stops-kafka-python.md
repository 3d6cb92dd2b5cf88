# A large scheduled zstd record stopped kafka-python consumers

**Found by** the model tester who checked a record against the promises.

**How it showed.** kafka-python scheduled a record of 1.5 MB, with zstd. Every kafka-python consumer then failed at its offset, at each restart.

**Cause.** The port encodes such a batch's records again, as a stream, whose frame does not state its size. kafka-python reads at most 1 MiB of one.

**Fix.** The port writes the size into the frame's header (`ZstdFrames`).

**Rejected.** Compressing in one call, which would hold all of a batch's records expanded.

**Cost.** Four bytes in each such batch. Those that are already stored stay as they are.

**Test.** `ScheduledTest.theZstdFramesThatItMakesStateTheirSize`.

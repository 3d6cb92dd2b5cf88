# A retry was told the append time of another batch

**Found by** a model tester's record of writes and reads on a topic with compaction and `LogAppendTime`. No release had it.

**How it showed.** Two of about 600 acknowledged late retries got their first offsets back, but with times that were 14 and 33 ms later than those that consumers had read.

**Cause.** A retry's time is read from the batch that begins at its offset. A cleaned batch spans the removed records before it. So once
the first copy had been compacted away, the next batch passed for it. A first copy that survived behind removed records was not recognized, and its retry was told -1.

**Fix.** `StoredAppendTimes` compares the base offset that a consumer would get.

**Test.** `CompactedTopicTest.aRetryIsToldTheAppendTimeOfItsOwnBatchOrNone`.

# A batch whose scheduled times were past was told no append time

**Found by** a model that read the code.

**How it showed.** On a `LogAppendTime` topic the batch got its offset, and -1 for its time. So its producer reported its own timestamp, and consumers saw another.

**Cause.** The port gave no time to a batch with any scheduled record, even if the leader had stored it whole.

**Fix.** Whichever batch gets an offset gets its time too.

**Test.** `CompactedTopicTest.aBatchWhoseScheduledTimeIsPastIsToldItsAppendTime`.

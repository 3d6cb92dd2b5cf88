# A retry got offset -1 though the log had its first copy

**Found by** [the run at the full rate](../the-full-rate.md), once, and a model that read the code.

**Cause.** Java and librdkafka take `DUPLICATE_SEQUENCE_NUMBER` for success, and got it whenever the search for an old retry did not run: after 250 ms in its queue, or on a node with no replica.

**Fix.** A node that is too busy to search gives a retriable error, and one with no replica searches the leader's log backwards. A producer that a retry harms waits in that queue for up to 10 s.

**Cost.** More retries in a storm of them.

**What remains.** The offset is -1 if the first copy has been removed, cannot be read, or lies beyond the search's 16 MiB. A retriable error would then repeat until the send expires,
which [makes Java store batches twice](late-error-doubles-java.md).

**Tests.** In `ProduceTest`, `aRetryGetsItsOffsetFromANodeWithNoReplica` and `aRetryThatWaitsTooLongForItsSearchIsToldToComeAgain`. `aRetryThatTheLogCannotConfirmGetsItsOffset` is expected to fail.

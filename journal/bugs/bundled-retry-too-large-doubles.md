# A retry in a fuller request was called too large, and stored twice

**Found by** the model tester who checked a record against the promises.

**How it showed.** Idempotent Java 4.4 sent well-compressed batches one to a request, and lost the answers. It retried them in one request, whose
later batches got MESSAGE_TOO_LARGE. It split those, started a new epoch, and stored 18,000 messages again with no error.

**Cause.** Only [`max.message.bytes`](lowered-max-bytes-doubles-retry.md) asked whether a batch was stored before refusing it. The limits on what a
whole request expands to did not, nor did those that follow the receiving node's heap. A batch that has passed once can fail any of them.

**Fix.** Every refusal of an idempotent batch by a limit first asks the leader. The records of such a batch may not have been read, so only its
sequences are compared, and it is answered as [any retry that cannot be confirmed](W8-other-records-dropped.md).

**Cost.** A quorum read for each such refusal. Java and librdkafka report that retry as stored with offset -1, and other libraries as perhaps stored.

**Test.** `ProduceTest.aStoredBatchIsNotCalledTooLargeWhenItComesAgainInAFullerRequest`.

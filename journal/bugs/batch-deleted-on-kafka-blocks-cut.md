# A batch that Kafka deleted before its import was never answered, and blocked the cut

**Found by** a tester, with no fault: `DeleteRecords` to the end on a fronted Kafka, under eight librdkafka producers. Retention can do the same while Baton is away.

**How it showed.** Four to six of the producers got no answer to a send. Their partitions then stayed `shadowing`, and the status named nothing.

**Cause.** Only its import answered a forwarded batch and took it out of the [`ForwardLog`](../kafkas-end.md). Kafka answered each resend as a duplicate, so it was never refused either.

**Fix.** An import also lists the headers of the batches that Kafka says it stored before its log's start (`Import.deleted`). The fold notes and settles them like those that were read.
So the producer and its retries get Kafka's offset, and only once the entry has committed, which a deposed leader's cannot.

**Wrong guesses.** Dropping the batch from the log is not enough: the producer's next batch would be a gap.
Advancing the sequence with `Import.producers` needs no new format, but after two such batches the retry of the second was refused as other records, and none had an offset.

**Left.** The answer has no `LogAppendTime`. Below feature level 14 the send stays unanswered, as in 0.11.0, but blocks no cut.
If Kafka has also forgotten the producer, a new leader's resend is stored again, as a client's own would be. Baton then has only that copy.

**Tests.** The three stories of batches that Kafka deletes unread, in `KafkasEndStoriesTest`.

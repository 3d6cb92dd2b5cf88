# After a clean abort, kafkajs's next transaction had records twice

**Found by** a model tester (review of the changes to transactions), before the change was released.

**How it showed.** With one fsync in five taking 150 ms, 55 commits had 24 doubled records.

**Cause.** [The fix for late writes](aborted-write-joins-next-transaction.md) refused a batch that seemed older than its transaction, and counted the
batch's own commit as age. kafkajs answers a refusal by sending other nodes' batches again, under new sequences.

**Fix.** Only the time that the request lay at its node counts, and only from a second on.

**Cost.** A batch that was forwarded at once, and then lay at its leader while its client aborted without hanging up, is no longer caught.

**Test.** `LateBatchStoriesTest.aSlowCommitDoesNotMakeANewBatchLookLate`.

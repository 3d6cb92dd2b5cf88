# A record that was finally called too large was stored afterwards

**Found by** the model tester of the core, with stock Java on real processes. A leader was paused with a batch unread, and `max.message.bytes` was lowered.
The retry at the next leader got `RecordTooLargeException`. The old leader woke, and the record appeared.

**Cause.** Only ports checked that limit. The woken one judged by its old catalog, and forwarded the batch.

**Fix.** The leader checks an idempotent batch against its own catalog too. Its refusal is retriable, as its copy may be the older one.

**Cost.** Just after the limit is raised, a forwarded batch can need a retry. Two stories that send batches of 2 MiB past the port now raise the limit first.

**What is left.** The late copy is still stored if it has scheduled records, since the leader does not see its size as sent. So it is if the limit has been
raised again or the leader has yet to hear of it, or if the retry was over [another limit](waiting-batch-called-not-stored.md). On paper, a leader that
barred what it had refused would also bar the next try of a client that reuses sequences, after the limit was raised for it.

**Test.** `BatchesInDoubtStoriesTest.oneThatWasCalledNotStoredForALoweredLimitIsNotStoredLate`. `evenIfTheLimitHasBeenRaisedAgain` is expected to fail.

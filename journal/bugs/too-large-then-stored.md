# A record that was finally called too large was stored afterwards

**Found by** the model tester of the core, with stock Java on real processes. A leader was paused with a batch unread, and `max.message.bytes` was lowered.
The retry at the next leader got `RecordTooLargeException`. The old leader woke, and the record appeared.

**Cause.** Only ports checked that limit. The woken one judged by its old catalog, and forwarded the batch.

**Fix.** The leader checks an idempotent batch against its own catalog too. Its refusal is retriable, as its copy may be the older one.

**Cost.** Just after the limit is raised, a forwarded batch can need a retry. Two stories that send batches of 2 MiB past the port now raise the limit first.

That left batches with scheduled records, other limits, and a limit that was raised again. From feature level 6 [the refusal is logged](../refusals-in-the-fold.md), and bars them all.

**Test.** `BatchesInDoubtStoriesTest.oneThatWasCalledNotStoredForALoweredLimitIsNotStoredLate` and `evenIfTheLimitHasBeenRaisedAgain`.

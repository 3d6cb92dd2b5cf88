# After a recovery, the retry of a batch from the store was stored again

A known issue, shown on real processes by the model tester of the operator's tools.

**Cause.** A recovery kept the batches that had reached the store before the journal, but not their sequences.

**Fix.** `StoreSurvey` reads the producer from the headers of the last 10,000, and they enter the producer table. It
costs nothing.

By reading, a recovered partition also let any producer skip sequences for good, so a batch could overtake another. The
leader now allows that only until the producer has written since the loss.

**Tests.** `RecoveryStoriesTest.theRetryOfABatchThatOnlyTheStoreHadIsNotStoredAgain` and
`aProducerThatHasWrittenSinceCannotOvertakeItself`.

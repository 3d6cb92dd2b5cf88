# A forgotten producer's stored batch was called too large

**Found by** a model that read the code.

**How it showed.** In a test of the port, a batch was stored, its limit lowered and its producer forgotten. The retry got `MESSAGE_TOO_LARGE`, which says that it is not stored.

**Cause.** A refusal asked only the producer table. Every other verdict on a forgotten producer's batch comes after a search of the log.

**Fix.** The leader adds the same evidence to any refusal of such a batch, and the port searches first. If the search proves nothing, the answer is "perhaps stored".

**Tests.** `ProduceTest.acknowledgesTheRetryOfABatchThatIsOverALimitWhichWasLoweredSince` and `ProducerStoriesTest.aForgottenProducersRetryDoesNotSeemNewThoughItsClockIsAhead`.

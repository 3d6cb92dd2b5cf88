# The retry of a stored batch was called not stored

**Found by** the model tester who checked a record of requests against the promises.

**How it showed.** With `min.insync.replicas=3` and a member down, a batch got code 20, "stored", and its retry code 19.

**Cause.** `DataService` knew that it was a retry, but fell through to the refusal of new batches. The story of this very
case asserted the wrong code.

**Fix.** A retry takes [the same way as a batch that has just committed](min-isr-slow-member.md). It costs nothing.

**Test.** `ProducerStoriesTest.minInSyncOfThreeWaitsForAllThreeAndRefusesAcksAllWhileOneIsAway`.

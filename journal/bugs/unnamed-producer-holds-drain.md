# An unnamed plain producer held a drain for 6 minutes

**Found by** the model tester of the promise record.

**How it showed.** The drain still waited after 120 s, where 90 s are promised.

**Cause.** Any unknown producer was taken for a possible kafkajs, though a plain batch shows whether it is.

**Fix.** Only an idempotent one below Produce v8 is. It costs nothing.

**Test.** `DismissalTest.waitsPastItsPatienceOnlyForAPlainProducerThatIsKnownToFollow`.

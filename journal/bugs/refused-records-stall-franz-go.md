# Oversized records stalled franz-go's good ones

**Found by** a model tester of clients and connectors.

**How it showed.** With one record in 40 over the limit, the good records of idempotent franz-go 1.18.1 waited 4 to 10 s, in 4 runs of 4. On Kafka 4.4
none did.

**Cause.** After a refusal it gives up the batches behind, and uses their sequences again. A new batch that meets a bar or a parked copy must be
retried, and franz-go does so only after a refresh, of which it allows one in 5 s.

**Fix.** Such an answer has a hint to the same node, which makes it retry at once. A refusal waits out a parked copy of its batch. The tester's load
then had no stall (one run).

**Cost.** That refusal can take 100 ms longer.

**Test.** `SheddingTest.pointsFranzGoBackHereWithABatchThatIsOutOfTurn`, and `ProducerStoriesTest.aRefusalWaitsOutAParkedCopyOfItsBatch`, which
replaces a test that expected the retriable answer.

**Wrong guesses.** Each half of the fix changed nothing at first. A trace of the answers showed a third with no hint: franz-go greets only on its
first connection to a node, and the others are taken for kafka-python. Whether the second half is needed by itself was not measured.

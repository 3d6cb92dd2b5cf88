# Oversized records stalled franz-go's good ones

**Found by** a model tester of clients and connectors.

**How it showed.** With one record in 40 over the limit, the good records of idempotent franz-go 1.18.1 waited 4 to 10 s, in 4 runs of 4. On Kafka 4.4
none did.

**Cause.** After a refusal it gives up the batches behind, and uses their sequences again. A new batch that meets a bar must be retried, and franz-go
does so only after a refresh, of which it allows one in 5 s.

**Fix.** Such an answer has a hint to the same node, which makes it retry at once. The tester's load then had no stall, in 2 runs of 2.

**Test.** `SheddingTest.pointsFranzGoBackHereWithABatchThatIsOutOfTurn`.

**Wrong guesses.** The hint changed nothing at first, so a refusal was made to wait out a parked copy of its batch. That did not help, failed a story,
and was taken back. A trace of the answers then showed a quarter with no hint: franz-go greets only on its first connection to a node, and the others
are taken for kafka-python.

# Oversized records stalled a Java producer for 22 s, and failed good ones

**Found by** a model tester of clients. On Kafka 4.4 no good record failed or waited 0.5 s.

**How it showed.** With 6% of its records too large for the topic, good ones waited 22 s, and 7 failed with `InvalidProducerEpochException`.

**Cause.** At each refusal Java starts a new epoch, and renumbers the partition's batches while they are in flight. One that is then acknowledged under its old numbers
leaves a real gap, which Baton reported only after 10 s. [The earlier fix](oversize-records-stall-producer.md) was for librdkafka alone.
And a copy that had been parked or forwarded could meet the new epoch. Java fails a batch at that answer, though it has it under new numbers.

**Fix.** Outside transactions, Java is told at once of a gap that nothing can fill, and a copy from an epoch that it has left gets a retriable error.

**Rejected.** Giving the final refusal only to a retry, which Java sends with nothing before it. Each refused record would cost a backoff, and a producer with one retry would skip sequences.

**Cost.** None is known. The longest wait in the rerun was 0.8 s.

**Tests.** `LibrariesTest.tellsAtOnceOfAGapThatNothingCanFill` and `javaRetriesACopyFromAnEpochThatItHasLeft`.

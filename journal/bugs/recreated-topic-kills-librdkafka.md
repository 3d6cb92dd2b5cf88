# Recreating a topic killed librdkafka producers above epoch 0

**Found by** a model tester of clients. On Kafka 4.4 they carried on.

**How it showed.** A transactional producer that had been restarted, and an idempotent one that once had a record refused, got a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER` at their first send to the new topic. Sarama failed one send.

**Cause.** A deleted topic's producer [resumes at its retry](../forgetting-producers.md#a-topic-that-is-created-again). But above epoch 0, [a gap was reported at once](oversize-records-stall-producer.md), so no retry came.

**Fix.** Where a deleted topic or a recovery can explain a gap, it is not reported until the batch has tried to resume (`SequenceGaps`). The leader says whether the producer has written since, so other gaps are still reported at once.
A retry can stop Sarama, so the port makes that try for it.

**Rejected.** Making that try for every library. Java turns to a new leader with earlier batches still at the old one, so a first send does not prove that a batch is the oldest.

**Cost.** One retry, as in epoch 0.

**Tests.** `SequenceGapsTest.notBeforeItsRetryHasTriedToResume` and `saramaTriesToResumeWithNoRetry`.

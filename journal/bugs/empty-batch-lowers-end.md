# A Kafka log that ended in an empty batch had a lower end after its cut

**Found by** a model tester of adoption, which suspected that consumers would stall.

**How it showed.** They did not. But until the next write, the end offset was that of the last stored record.

**Cause.** Empty batches are not stored, as kafkajs would fetch one in a tight loop.

**Fix.** The cut's tail has a transaction marker at that batch's last offset (`EndMarker`). Consumers skip it, the report leaves it out, and the fold
is unchanged.

**Test.** `ImporterTest.aLogThatEndsInAnEmptyBatchKeepsItsEnd`. `AdoptionGatesIT.aLogThatEndsInAnEmptyBatchStallsNobodyAndALaterTopicMustFitToo` has
the end offset, the report and the way back on real Kafka.

# Records deleted before the copy read them killed their producer at the cut

**Found by** a model tester of adoption.

**How it showed.** 4 of 4 idle librdkafka producers died of `OUT_OF_ORDER_SEQUENCE_NUMBER`, and a retry was stored twice.

**Cause.** The copy asked for Kafka's producers only when it began, so it kept old sequences for batches that it skipped.

**Fix.** It asks again whenever it passes over offsets that the last answer does not cover, whether they expired or were compacted, and in the cut too (`Copy.passOver`).
From level 10 it also drops the producers that Kafka has forgotten, so that they can go on at any sequence.

**Cost.** Three requests for each skip. The retry of a skipped batch gets error -1, as nothing can confirm it, and is not stored.

**Tests.** `ImporterTest.aProducerWhoseLastBatchesExpireUnreadKeepsItsSequence` and `UpstreamFoldTest.aProducerThatKafkaHasForgottenIsNotHeldToAnOldSequence`.

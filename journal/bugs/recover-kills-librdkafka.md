# `recover` killed librdkafka producers above epoch 0

**Found by** a model tester of clients.

**How it showed.** An idempotent producer once had a record refused. After `recover` had given up its last batches, its next send got a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause, fix and cost.** As for [a recreated topic](recreated-topic-kills-librdkafka.md): the gap was reported before the batch had tried to resume.

**Tests.** The `LOST` cases of `SequenceGapsTest`.

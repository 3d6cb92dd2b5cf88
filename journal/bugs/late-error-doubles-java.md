# After one send has timed out, Java can store the next batches twice

**Found by** a model tester. It is the client's own, KAFKA-14397, and Kafka 4.4 doubled the same batch under the same steps.

**Cause.** Java may handle a retriable error for a batch that is just past `delivery.timeout.ms`. It takes that batch for not stored, starts a new epoch,
and renumbers all of the partition's batches in flight, stored or not.

**Why it stays.** Any retriable outcome will do, even the client's own timeout, so no error code prevents it. The fold could match a new epoch's first batches
with the old one's last. But a producer that repeats itself would then lose a batch, which is worse.

**Built, run and taken back.** With that match, by count and fingerprint, Java 4.4 stored the batch once on real nodes. But when it sent an earlier value anew after the failed send,
that record was acknowledged at the old offset, and lost. One run each.

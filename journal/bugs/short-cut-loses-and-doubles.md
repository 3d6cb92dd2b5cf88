# A cut of 3 s lost, doubled and reordered default producers' messages

**Found by** a model tester, who ran the same steps on Kafka 4.4, where nothing went wrong.

**How it showed.** Each of three nodes in turn was cut from its peers for 3 s, under kafkajs, librdkafka and kafka-python at their defaults.
In one run kafkajs lost 2 messages that it called sent, and the three had 18 doubled and 13 out of order.

**Cause.** The cut-off node gave its producers up, and their retries did the harm. It closed them after 1 s, called their batches unknown after 1 s,
and refused held ones after 2 s. Those times suit clients that lose only time.

**Fix.** One rule: a producer that a retry harms is not closed, refused or told "unknown" for 10 s, which is how long its batches were already awaited
elsewhere. That is any producer without idempotence, and idempotent kafkajs and old Sarama.

- A partition that has failed a 2 s hold does not refuse them at once, but only after one of theirs has waited in vain.
- kafkajs dials a node in the middle of a send. So a cut-off node keeps a new connection until it asks for versions or metadata.
- A stalled node stays listed to librdkafka on every connection but a consumer's or an idempotent producer's.

**Rejected.** Raising the three times for everyone. It passed too, but slows every failover.

**Cost.** Such a producer's writes wait out a cut of up to 10 s. While a partition has no quorum, its held batches take the port's room for writes for 10 s, not 2.

**What remains.** A longer cut, as on Kafka. A cut that resets connections was [fixed later](reset-taken-for-a-crash.md).

**Tests.** `BatchesInDoubtStoriesTest.andThroughACutOfTheirLeader`, `ConnectionTest.aShortCutClosesNoProducerThatARetryHarms` and
`CallsTest.aBatchThatARetryHarmsIsHeldForTenSecondsThoughOthersAreRefused`.

# A stopped transactional application held up an adoption for a day

**Found by** a model tester (clients and connectors).

**How it showed.** 90 s after a transactional producer had exited, `move start --from kafka` still refused, and named no remedy.

**Cause.** An id counted as in use until Kafka's partitions forgot its producer, which takes 24 hours by default.

**Fix.** Kafka cannot tell stopped from idle, so only the operator can. The plan refuses a producer that has written in the last minute, names the
others, and passes those with `--accept clients`. A cut waits only for producers that have written since the move's plan (`KafkaWriter`).

**Cost.** A producer that was wrongly taken for stopped has its transactions refused. The rule compares a broker's clock with a node's, and allows for
30 s between them.

**Test.** `TransactionalWritersTest`, `ImporterTest.aTransactionalProducerHoldsTheCutOnlyUntilAPlanHasFoundItIdle`, and a story in
`AdoptionStoriesTest`.

**Failed try.** Passing ids in the state `Empty`, so that the operator could fence them. Every restart gives that state too, so a running application
passed unnamed, and failed after the cut.

# A transactional producer that first wrote after the cut could hang

**Found by** a model's reading of the design. On Kafka 3.9.1, Java's `abortTransaction` then timed out after 30 s.

**Cause.** Baton refuses its records. But Kafka's coordinator may have added the partition, and so sends a marker, which Baton refused too. The transaction could then never end.

**Fix.** Until `retire`, an adopted partition accepts the marker of a producer that has no transaction open there, and stores nothing (`MarkersApi`).

**Cost.** Meanwhile `kafka-transactions abort` succeeds where nothing is open.

**Wrong guess.** That the partition's refusal was enough. A batch of KIP-890 is enrolled before it gets there, and Baton's coordinator answered `INVALID_PRODUCER_ID_MAPPING`, which is fatal.
`AdoptionRemediesIT` showed that on Kafka 4.4. Until `retire` the port now refuses every transactional batch itself, with an error that lets it abort, or sends it to Kafka if that leads (`TransactionGate`).

**Tests.** `AdoptedLeadersTest.kafkasCoordinatorCanEndATransactionThatHasNoRecordsHere`, `aTransactionOfKafkasIsRefusedWithNoFatalError`, and `AdoptionRemediesIT.aTransactionalProducerThatComesAfterTheCutIsRefusedAndCanAbort`.

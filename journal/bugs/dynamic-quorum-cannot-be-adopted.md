# A Kafka with a dynamic quorum passed the plan, and its move never ended

**Found by** a model that checked Baton's assumptions against Kafka's source.

**How it showed.** With a controller that was formatted as in Kafka's quick start, every registration of a node got `UNSUPPORTED_VERSION`.

**Cause.** Nodes claimed the features of the metadata image. `kraft.version` is in a control record of the log, and the controller demands it too. `scripts/kafka-local` had only static quorums.

**Fix.** Nodes claim levels 0 to 1. Such a quorum's voters can be replaced, so nodes also ask a controller each second where the others are (`Controllers`).

**What remains.** Those addresses are kept only in memory. A node that starts needs one live controller in `bootstrap.controllers`.

**Tests.** `RegistrationsTest.aNodeFitsAStaticAndADynamicQuorum`, `KafkaRunbookIT`, and `scripts/measure adopt-faults`, which replaces the only controller that Baton was told of.

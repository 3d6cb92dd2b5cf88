# A lower retention on Kafka emptied a topic that was cut

**Found by** reading the code (adoption with a client's credentials).

**How it showed.** Until `retire`, Baton copied every config. So an operator who freed Kafka's disks after the cut deleted the records that applications read.

**Cause.** Only the deletion of a topic asked whether it had been cut.

**Fix.** For a cut topic, each config that deletes takes whichever value keeps more. The topic takes a default for its own before that falls, and a cleanup policy keeps only what both sides have.
A client's change through Baton is made on both sides (`RetentionChanges`). Ignoring Kafka altogether would lose records when the operator raises a retention there.

**Cost.** Disk, until the topic is configured through Baton. A policy that Kafka turns from `delete` to `compact` is empty meanwhile.

**Tests.** `PolledCatalogTest.kafkaRaisesTheRetentionOfACutTopicAndDoesNotLowerIt`, `aCutTopicKeepsADefaultBeforeThatFalls`, and `FrontedTopicsIT`.

# After `retire`, Kafka's brokers gave a topic id that Baton refused

**Found by** a model tester (review of the changes to adoption), before the change was released.

**How it showed.** Java 4.4 producers that started at a retired broker lost 36 to 94 of their first 300 records with `acks=0`, and could reorder with
`acks=1`.

**Cause.** [A placeholder](retired-brokers-give-old-topics.md) gets its id from Kafka. That clients must then refresh once was thought harmless, but
only retrying ones had been tried.

**Fix.** The port takes a placeholder's id for the topic of that name, for its ACLs too.

**Test.** `AdoptedLeadersTest.aProducerMayNameATopicByTheIdThatARetiredKafkaGaveIt`.

# After `retire`, new clients saw topics as Kafka last had them

**Found by** a model tester of adoption.

**How it showed.** A topic grew from 1 to 4 partitions on Baton. kcat then started at a retired broker, sent 31 of 40 keys to the wrong partition, and read 49 of 80 records.

**Cause.** The envoy kept only leaders current in Kafka.

**Fix.** It also grows and deletes topics there, and creates a placeholder on Baton's nodes for each new one (`RetiredTopics`, `TopicAnnouncer`). In one run Kafka followed within 0.3 s.
Each topic now has its own digest at the retirement, so a client's change in Kafka is still reported, and never undone. From level 10, an added partition begins at leader epoch 1,000, above those that Kafka gives it.

**Cost.** A placeholder has another id than its topic, so a client that uses ids must refresh once. kcat, confluent-kafka and Java did.

**Rejected.** Refusing changes of topics while a retired broker answers. It would break the promise that topics can change throughout.

**What remains.** Brokers that run on without their controllers cannot be told, so the runbook stops those last.

**Test.** `RetiredTopicsTest`, and `AdoptionStoriesTest.aPartitionThatIsAddedAfterTheRetirementBeginsAboveKafkasEpochs`.

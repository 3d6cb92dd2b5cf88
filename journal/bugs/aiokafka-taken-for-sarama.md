# Plain aiokafka was taken for an old Sarama, and lost messages when its node stopped

**Found by** a model tester of clients.

**How it showed.** Four aiokafka 0.14 producers wrote through the SIGTERM of two nodes. Each stop took its full 25 s, and one producer with `acks=0`
lost 3 messages. A drain told the operator to restart an old Sarama.

**Cause.** Both libraries leave a zero for the sequence of a plain batch. An old Sarama is only forwarded, so aiokafka never left.

**Fix.** aiokafka asks for versions with v0, which Sarama never does. By its source it has one batch of a partition in flight, and refreshes at a
refusal or a close. So it is refused, or closed if it takes no answers. In one rerun each stop took 3.5 s, and nothing was lost, doubled or reordered.

**Cost.** Another library that shows both signs is treated alike.

**Test.** `LibrariesTest.aiokafkaIsNotTakenForAnOldSarama`.

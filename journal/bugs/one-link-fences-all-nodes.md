# One node's lost link to Kafka's controller stopped every adopted partition

**Found by** a model tester of adoption.

**How it showed.** With the catalog's leader cut from the controller, Kafka fenced all of Baton's nodes. No partition took a write, and `status` showed nothing.

**Cause.** Only that leader sent the nodes' heartbeats, and no node knew which others reach Kafka.

**Fix.** Each node publishes that (`KafkaReach`). After 3 s without the controller, the first node that has it becomes the envoy. A node that lacks the controller or a broker, while most nodes
lack none, also drains, since a partition's leader needs Kafka to copy, to cut and to go back. `status` names such nodes, and those that Kafka has fenced.

Three more decisions rested on one link, by reading. `abandon kafka` took Kafka for lost, a repeated `retire` passed, and the envoy fenced a leader that only it could not reach. They now heed the other nodes.

**Cost.** The drain moves that node's clients, and holds up a move in a cluster of three.

**Measured** once, in the hold, with the catalog's leader cut from all of Kafka: the worst wait was 2.2 s, and `move back` went through meanwhile.

**What remains.** A plan, a release or `retire` is refused by the node that has lost Kafka, with that cause. Any other takes it.

**Test.** `AdoptionStoriesTest.aNodeThatAloneHasLostKafkaGivesUpItsWorkAndIsNamedByTheStatus`.

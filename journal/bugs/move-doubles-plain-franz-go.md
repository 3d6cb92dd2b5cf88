# A leader hint made franz-go store plain records twice

**Found by** a model tester of clients and connectors.

**How it showed.** Three moves of three doubled 20 to 779 records of franz-go 1.18.1 without idempotence. A reassignment on Kafka 4.4 doubled too.

**Cause.** Before 1.21, franz-go takes the addresses in an answer with a hint for the whole list of brokers. It closes the others, and sends again
what was in flight there.

**Fix.** Its answers with a hint name every node that is serving, shedding or stalled. The tester's move then doubled none, in 3 runs of 3.

**Cost.** Such an answer grows by about 30 bytes a node.

**Test.** `SheddingTest.givesFranzGoEveryNodesAddressWithAHint`.

**What remains.** In an adoption, Kafka's own hints do the same, and Baton's do not list Kafka's brokers.

# A valid `min.insync.replicas` was refused while one node restarted

**Found by** a model tester of the Kafka port.

**How it showed.** With one of three nodes stopped, CreateTopics with `min.insync.replicas=3` got `INVALID_CONFIG`.

**Cause.** The port counted the brokers that were serving, in all clusters. The placer counts the nodes of the cluster on
which topics start, up or down.

**Fix.** The port asks for the placer's count. The replication factor is checked against it too.

**Cost.** One more trip to the protocol loop for each CreateTopics.

**Test.** `AdminTest.aNodeThatIsDownStillCountsTowardsANewTopicsReplicas`.

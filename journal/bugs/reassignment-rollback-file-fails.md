# Kafka's tool reported failure for its own rollback file

**Found by** a model tester (Kafka's admin tools).

**How it showed.** `kafka-reassign-partitions --execute` exited with 1, though the replicas went back.

**Cause.** The file names the folder that DescribeLogDirs gave, so the tool sends AlterReplicaLogDirs, which Baton lacked.

**Fix.** That request succeeds for `data.dir`, where every replica is, and gives `LOG_DIR_NOT_FOUND` for any other folder.

**Test.** `AdminTest.aReplicaCanBeSentOnlyToTheFolderThatItIsIn`.

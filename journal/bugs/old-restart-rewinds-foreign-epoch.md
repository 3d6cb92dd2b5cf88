# After any restart of a cluster, a copied offset sent Java 4 back

**Found by** a model tester of the fixes for consumers.

**How it showed.** A day after all nodes had restarted, a group was set to offset 900 by kafka-go, or with another cluster's epoch. Java 4.4 began at
10, where the restart had been.

**Cause.** An offset past the end of an epoch from before a restart looks like a position in records that a restore has lost. [Validating after the
first day too](java-validation-races-or-misses.md) made that last for ever.

**Fix.** From a day after the restart, a new commit from outside a group's members is stored without such an epoch (`CommitEpochs`).

**Cost.** A consumer with `assign` that sleeps for a day through a restore, commits before it fetches, and then dies leaves an offset that nobody
validates.

**Test.** `RecreatedTopicStoriesTest.soIsOneLongAfterARestartUnlessAConsumerMayHaveReadIt`.

**What remains.** A copy that is made within that day, or before a restart, keeps its epoch until the group's next commit. So does the default of 0
that a member of a Go library may send. Dropping every such 0 was built and taken back: `KafkaComparisonIT` showed that Kafka gives it back.

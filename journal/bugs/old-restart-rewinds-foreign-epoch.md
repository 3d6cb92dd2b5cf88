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

**Second fix.** A copy from before a restart was only read without its epoch, and the restart ended that. Now a commit whose epoch does not fit is stored without it (`soIsOneThatWasCopiedBeforeARestart`).
Sarama and kafka-go never commit a record's epoch, and an admin client reads no records. So theirs is dropped whenever the offset lies past it (`soIsThatOfAMemberWhoseLibraryReadsNoEpochs`),
and always in Sarama's transactions. That costs an optional field between nodes.

**On real nodes,** Java's admin client set groups to 900 with epoch 0, just before and just after all nodes were killed. With 0.8.0 both began at 10, and now at 900. One run each.

**What remains.** A copy that is made within that day keeps its epoch until the group's next commit, if its sender looks like a consumer, as Java's admin client does under a client id of its user's.
It is byte for byte a position in lost records, which would skip without its epoch. `soIsOneThatIsCopiedJustAfterARestart` is expected to fail. Copies that an earlier release stored keep theirs too.
Dropping every default epoch of 0 was built and taken back: `KafkaComparisonIT` showed that Kafka gives it back.

# A planned move failed franz-go's synchronous commit

**Found by** a model tester (clients).

**How it showed.** After a move and a move back, a member's commit returned `COORDINATOR_LOAD_IN_PROGRESS` to the application, for some of its partitions.

**Cause.** franz-go used its old connection again, so the fence refused the partitions that its other connection had written since, and stored the rest.
Kafka gives a coordinator's error to all partitions or none, so franz-go looks only at the first before it tries again.

**Fix.** franz-go gets such an error for every partition, and its connection to a former coordinator is closed.

**The same mistake elsewhere.** kafkajs repeats a whole commit too, and can do so after a newer one. But [the guard](../late-commits.md) started only on the
partitions that had failed, so the repeat rewound the others. It now starts on all of them.

**Cost.** For 10 s after a commit has failed in part, a seek back waits or is refused on all its partitions.

**Tests.** `LibrariesTest.aCommitOfFranzGoThatMustBeRepeatedFailsForItsFirstPartitionToo` and `CommitTest.norDoesItOnThePartitionsThatHadStoredIt`.

# A group skipped records when its commit crossed to a log that differed

**Found by** a model tester, who cut a fronted partition's leader off for 4 s around a cut.

**How it showed.** A forwarded batch reached Kafka after the cut, at an offset that Baton had given to another record. A group that still read Kafka committed past it, and so never got that record.

**Cause.** Commits changed sides as they stood, though an offset means the same on both only while the logs are the same. A direct write after the cut, or an unclean election, did likewise.

**Fix.** `Diverge` logs how far the logs are the same. Before a commit goes either way, the partition's leader reads Kafka to its end, as it may not have seen the difference yet.
The commit is lowered to that offset, but not below the log's start, where a consumer would reset to the end.

A commit that goes to Kafka carries Kafka's epoch of the last copied batch, by which its consumer notices a later unclean election.
At first every commit did. But librdkafka orders positions by epoch, so a consumer that lagged in an earlier epoch could not commit: `commit()` failed with `_NO_OFFSET`, and only its close stored the offset.
That was shown with 2.14.1 on Kafka 4.4, and takes a rebalance before the first commit. Without one, it commits as usual.
So a commit has the epoch only from the offset at which the leader first saw it, and a group that is further behind has none.

**Cost.** Such a group reads again. If Kafka has lost all of an epoch that began [before the leader's term](../kafkas-end.md), it reads the whole partition again.
Until a group has moved, reading its offsets on Baton takes a `ListOffsets` at Kafka, and waits while one of its partitions has no leader there.

**Left.** A copy that is behind or has full disks is not waited for, so that it keeps no group from leaving.

**Tests.** `SourceGateTest.aCommitComesToBatonNoHigherThanTheLogsAreTheSame` and the two after it, and `FrontStoriesTest.logsAreNotCalledTheSameBeforeKafkaIsRead`.

# A committed transaction's offset was dropped, or stayed pending

**Found by** a model tester. The second form had an expected failure in `TransactionalOffsetTest`.

**How it showed.** On a recreated topic, a librdkafka job committed the position of its end-of-partition event, whose leader epoch is 0. Every call succeeded and the group had
no offset, so the job's next run doubled its output. On a partition with no room for another group, the offset stayed pending instead, and the group could not read it.

**Cause.** A partition first heard of an offset after the decision, and then judged it as a plain commit. It answered `NOT_FOUND` for a deleted topic's epoch, which `OwedCalls` took for done.

**Fix.** TxnOffsetCommit asks each partition's leader first, which refuses as it would a plain commit, or else sets room aside (`PromisedCommits`).
A decided offset passes every check of the leader, and from level 10 the fold's 64 MiB. An owed call ends at `NOT_FOUND` only once the catalog confirms the deletion.

**Rejected.** A placeholder in the partition's log would outlast its leader. But it needs the group's creation id, which is logged only with the pending offset, so the refusal would come too late.
Taking librdkafka's 0 for "no epoch" would let its real positions in a deleted topic through.

**Cost.** One call to each partition for every TxnOffsetCommit, with no entry and no quorum. The request waits while one of them has no leader.
An aborted transaction's room stays set aside for an hour, or until its group commits there or is deleted. A new leader knows of no promises, and keeps them beyond its limit.

**Tests.** `RecreatedTopicStoriesTest.aTransactionsPositionInTheDeletedTopicIsRefusedBeforeItsDecisionAndNeverAfter`, `PromisedCommitStoriesTest`,
`TransactionalOffsetTest.anOffsetForWhichItsPartitionHasNoRoomIsRefused` and `CommitTableTest.aFullTableTakesACommittedTransactionsOffsetFromLevel10`.

# An evicted KIP-848 member's commit rewound its successor's

**Found by** a model tester (the record of clients' requests).

**How it showed.** A Java member was paused past its session, and its successor committed 100. Its `commitSync` then succeeded, and the offset fell to 10.

**Cause.** [The fence](late-commits.md) refused the commit as late, with a retriable error, before the member had been checked. Java repeated the same offsets
under the epoch that it had by then, which was none or a new one.

**Fix.** A member is checked before any retriable refusal, so it gets `UNKNOWN_MEMBER_ID`.

**What is as on Kafka.** Java does the same after any retriable error, so it can still happen if the commit meets a change of coordinator. A later model tester
saw that after drains, in 1 of 13 groups. The repeat has the bytes of a seek back, by a former member that now uses `assign` or by one that has rejoined. Refusing lower offsets for a while
after a member has been fenced was not tried. `MemberEpochTest.norDoesItRewindIfItIsRepeatedWithNoEpoch` is expected to fail.

**Cost.** The first commit on a connection is validated twice.

**Test.** `MemberEpochTest.anEvictedMembersCommitIsRefusedForGoodAndNotAsLate`.

# An evicted KIP-848 member's commit rewound its successor's

**Found by** a model tester (the record of clients' requests).

**How it showed.** A Java member was paused past its session, and its successor committed 100. Its `commitSync` then succeeded, and the offset fell to 10.

**Cause.** [The fence](../late-commits.md) refused the commit as late, with a retriable error, before the member had been checked. Java repeated the same offsets
under the epoch that it had by then, which was none or a new one.

**Fix.** A member is checked before any retriable refusal, so it gets `UNKNOWN_MEMBER_ID`.

**It showed again.** Java does the same after any retriable error, as when the commit meets a change of coordinator. A later model tester saw that after drains, in 1 of 13 groups.

**Second fix.** Java takes another epoch only after a heartbeat has told it of its eviction. The coordinator notes whom it has told (`Evictions`). Such a member gets
`UNKNOWN_MEMBER_ID` for a commit that lowers an offset, until it has read the group's offsets, which a `commitSync` in progress keeps it from, or for Java's 60 s of retries.
Of 24 paused Java 4.4 members whose coordinators had been killed, 11 rewound their successors' offsets before, and none after.

**Third fix.** The note lasted only for the term, so a second change of coordinator between that heartbeat and the repeat lost it. The shard now logs it, in one write before the answer and one to drop it.
A new term keeps it for 60 s again (`MemberEpochTest.itDoesNotRewindIfTheCoordinatorChangesAgainBeforeItsRepeat`).

A member that has also passed `max.poll.interval.ms` drops its epoch with no heartbeat. That was [fixed later](slow-member-rewinds-commit.md).

**Cost.** The first commit on a connection is validated twice. For 60 s after its eviction, a member that reads no offsets, as it seeks in its listener, cannot lower one.

**Tests.** `MemberEpochTest.anEvictedMembersCommitIsRefusedForGoodAndNotAsLate`, and the two after it.

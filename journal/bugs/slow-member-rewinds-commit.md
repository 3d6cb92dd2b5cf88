# A slow KIP-848 member's commit rewound its successor's

**Found by** reading what [the fixes for evicted members](evicted-member-rewinds-commit.md) had left, and then shown on real processes. It needs no fault.

**How it showed.** A Java 4.4 member passed `max.poll.interval.ms`. Its successor committed 100 and closed. The first one's `commitSync` of 10 then succeeded, and was stored.

**Cause.** Java drops its epoch by itself then, and no heartbeat tells it of an eviction, so `Evictions` has no note. An empty group takes any commit without an epoch.

**Fix.** Such a commit still names its member, which that of a Java consumer with `assign` does not. It gets `UNKNOWN_MEMBER_ID` if it would lower an offset that somebody else
has stored (`OffsetBatch.rewindsSuccessor`). In the same run Java threw `CommitFailedException`, and 100 stood. A consumer with `assign`, and the member once it had polled again, could still commit lower offsets.

A note at every eviction was suggested. It would miss a member that leaves at its poll timeout, and any that is slower than the note lasts.

**It showed again.** A model tester of writes made the successor slow too, with the same client id and address. Commits without an epoch were told apart only by those. Java's are now told apart by the member that they name.

**Cost.** A Java KIP-848 consumer that has unsubscribed cannot lower another's offset until it subscribes again. Use an admin client, or a new consumer.

**Tests.** `MemberEpochTest.aMemberThatDropsItsEpochUntoldDoesNotRewindItsSuccessor`, and the one after it.

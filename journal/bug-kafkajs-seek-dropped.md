# kafkajs dropped a seek back just after it had had to rejoin

**Found by** a model tester, who had [the fix for rejoins](bug-move-skips-uncommitted-partitions.md) to break.

**How it showed.** A drain made a member rejoin, and a second later it sought to offset 0. It read on from 89, and its application
was told nothing. With the last release it stopped for good instead.

**Cause.** kafkajs commits a seek, and [the guard](late-commits.md) refuses a lower offset for 10 s after a change. Its code makes
kafkajs rejoin and read its commit again, and by then it has forgotten the seek.

**Fix, in part.** A seek has the same bytes as the two things that the guard is for, so the port rules those out instead (`Seeks`).

- A position that kafkajs mixes up as it rejoins is not below the commit that it was told then.
- It repeats only commits that have failed. As it rejoins, its last coordinator's node is asked whether it has had the member for 15 s with no failed commit.

A lower commit that is neither is stored. If that node cannot vouch for the member, as after a fault, the commit gets the last release's code, at which kafkajs stops and says so.

On real processes the seek still failed at first. kafkajs had rejoined by a connection that was older than its last commit, so the fence refused its first commit there as late.
A member syncs only once it has read its join's answer, so a sync now dates what follows it.

A model tester then had twelve groups seek at each rejoin of a planned move, and three stopped for good. A seek from `GROUP_JOIN` can come before the member is told
its commit, and is refused with one more rejoin. That counted as a failed commit, so the next seek got the fatal code. kafkajs repeats no commit after `REBALANCE_IN_PROGRESS`, so it no longer counts.
Others had rejoined for a new leader just before their coordinator moved, and sought by the old connection. That node now vouches for such a member itself.

**What was rejected.**

- A retriable code. By its source, kafkajs forgets a seek at any error, and repeats only the commits that must not pass.
- Answering with success, and storing the commit only if an OffsetFetch follows, as one does after a seek. That loses an application's own lower commit.
- Vouching as the member is sent away. It commits by the old connection until it has rejoined, and a refused fetch can make it change coordinator first.

**What remains.** A seek to a record that it has read since the rejoin is still dropped for 10 s, as it may be a mixed-up position. Storing those lets an offset fall in a planned step,
and the other code stops members that made no seek. `SeekAfterRejoinTest.aSeekToWhatItHasReadSinceItsRejoinPassesToo` is expected to fail.
So is `soDoesOneBetweenTheChangeAndItsRejoin`: a member that has not rejoined at all is not vouched for, so its seek stops it, as in the last release. A seek that comes before the member is told its commit is still dropped.

**Cost.** A call between nodes at a rejoin, a lock at each heartbeat of these libraries, and an optional field.

**Tests.** `SeekAfterRejoinTest` and `OldConnectionTest`.

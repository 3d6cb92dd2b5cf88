# kafkajs dropped a seek back just after it had had to rejoin

**Changed since.** A lower commit is now [held, and stored unless a higher one follows](../seeks-and-repeats.md). What follows is how it stood before.

**Found by** a model tester, who had [the fix for rejoins](move-skips-uncommitted-partitions.md) to break.

**How it showed.** A drain made a member rejoin, and a second later it sought to offset 0. It read on from 89, and its application
was told nothing. With the last release it stopped for good instead.

**Cause.** kafkajs commits a seek, and [the guard](../late-commits.md) refuses a lower offset for 10 s after a change. Its code makes
kafkajs rejoin and read its commit again, and by then it has forgotten the seek.

**Fix, in part.** A position that kafkajs mixes up as it rejoins is not below the commit that it was told then (`Seeks`). A lower commit is a seek or
the repeat of an old one. It gets the last release's code, at which kafkajs stops and says so.

kafkajs had also rejoined by a connection that was older than its last commit, so the fence refused its first commit there as late.
A member syncs only once it has read its join's answer, so a sync now dates what follows it.

**What was undone.** For a while such a commit was stored if the last coordinator's node had had the member for 15 s with no failed commit.
But a node does not know whether its answers arrive. A model tester dropped them during a drain, and reset the connection once the member had rejoined elsewhere.
kafkajs repeated commits that were stored already, and stored offsets fell, as from 484 to 480, in 2 of 6 rounds.

A lower commit can also be acknowledged with no fall: it is merged with a higher one that follows it, and only that is stored.

**What was rejected.**

- A retriable code. By its source, kafkajs forgets a seek at any error, and repeats only the commits that must not pass.
- Answering with success, and storing the commit only if an OffsetFetch follows, as one does after a seek. That loses an application's own lower commit.

**What remains.** For 10 s after a change, a seek back stops the member, as in the last release. A seek to a record that it has read since the rejoin is dropped instead, as it may be a mixed-up position.
Storing those lets an offset fall in a planned step, and the other code stops members that made no seek. A seek that comes before the member is told its commit is dropped too.
Three tests of `SeekAfterRejoinTest` are expected to fail.

**Tests.** `SeekAfterRejoinTest` and `OldConnectionTest`.

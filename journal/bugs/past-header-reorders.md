# Relaying records that were once scheduled reordered them

**Found by** the model tester of clients and connectors.

**How it showed.** An idempotent producer copied 300 updates of one key with their headers. Every third still had a
`baton-deliver-at` that was past, and those 100 came after later updates.

**Cause.** The port took every record with the header out of its batch. The plain ones got their offsets at once, and the
others at the next delivery.

**Fix.** The core does not look inside batches, and one wrong clock at a port must deliver nothing early. So the port sends both forms
(`Records.past`), and the leader chooses (`ScheduledDelivery.settleTimes`). It appends the one with the past records in place if most members' clocks
have passed their time, and no message that is due as early is pending or uncommitted. The entry is an ordinary one, so no feature level is needed.

**Rejected.** Sending only the whole batch, for the leader to refuse. A leader of an earlier release would not check it, and a refusal reorders
batches that have no sequence.

**Cost.** Such a batch is twice as large until it reaches its leader.

**What remains.** Order by time wins: behind an overdue message, a past record waits its turn, and plain ones pass it. It also waits if a clock
that is needed is behind, or its leader runs an earlier release.

**Test.** `PastRecordStoriesTest`, and `ScheduledTest.offersTheLeaderABatchWhoseTimesArePastAsItCame`.

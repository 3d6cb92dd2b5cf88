# A new leader expired what a transaction had held back

**Found by** a model tester (the core under faults).

**How it showed.** A transaction stayed open for 30 s beside six times `retention.bytes`. It committed, and its leader was drained. A waiting
`read_committed` consumer got 11 of its 30 records, in 2 runs of 2.

**Cause.** [The first fix](commit-expires-held-back-records.md) kept its knowledge in the leader's memory, and gave it up with the term.

**Fix.** A new leader of a partition that has had transactions assumes the worst. Whatever has expired and is still there, or lies behind an open
transaction, counts as held since the oldest record was written. Keeping the true times in the log would need a new feature level.

**Cost.** After a change of leader, such a partition's retention can wait for up to 5 minutes, unless a disk needs the room. Each further change
starts that wait again.

**Test.** `OpenTransactionStoriesTest.aNewLeaderKeepsWhatATransactionHeldBack`, with the commit before and after the change.

# What expired just after a commit was not kept for its consumers

**Found by** reading, and confirmed in the simulator.

**How it showed.** A transaction was open for 20 s. Writes just after its commit passed `retention.bytes`, and its records went at once.

**Cause.** `Retention` noted waiting consumers only when it looked at the oldest chunk.

**Fix.** It looks twice a second while a transaction is open. A new leader takes all records for held back, not only those that have expired.

**Cost.** In a partition that has had transactions, every change of leader can delay retention by up to 5 minutes.

**Wrong guess.** The lead named a change of leader. That story passed without the fix, and the one without a change failed.

**Test.** `OpenTransactionStoriesTest.whatExpiresOnlyJustAfterTheCommitIsKeptToo`.

# What expired just after a commit was not kept for its consumers

**Found by** reading, and then shown on real nodes by a model tester.

**How it showed.** A transaction was open for 30 s. Writes just after its commit passed `retention.bytes`, and a waiting consumer got 4 of its 25 records.

**Cause.** `Retention` noted waiting consumers only when it looked at the oldest chunk. And it gave them no longer than `retention.ms`, however long they had waited.

**Fix.** It looks twice a second while a transaction is open, in any topic, as a retention may be set later. Consumers get as long as they have waited, up to 5 minutes.
A new leader takes all records for held back, not only those that have expired.

**Cost.** In a partition that has had transactions, every change of leader can delay retention by the age of its oldest record, up to 5 minutes. A disk that needs the room ends that.

**Wrong guess.** A change of leader was suspected first. That story passed without the fix, and the one without a change failed.

**Tests.** `OpenTransactionStoriesTest.whatExpiresOnlyJustAfterTheCommitIsKeptToo` and `consumersGetAsLongAsTheyHaveWaitedUnderAShortRetention`.

# A slow member doubles plain writes under a raised `min.insync.replicas`

**Found by** a model tester of moves and stops.

**How it showed.** With a minimum of 3 and one disk that synced in 400 ms, producers without idempotence stored 19 to 51 records twice in each round.
0.7.0 does so too.

**Cause.** Only the term that had stored a batch counted its copies. A seal waits 1 s for that, and then ends the term, so the batch got `NOT_ENOUGH_REPLICAS_AFTER_APPEND`.
Stories showed the same after a short pause of the leader, or of a member.

**Fix.** The node retries in its producer's place (`UnconfirmedBatch`). For up to 20 s it asks whoever leads to count the copies of all that has committed, as a leader does for an idempotent retry.
Then it answers "perhaps stored" (`UNKNOWN_SERVER_ERROR`), which is not retriable. A first fix waited 10 s and then gave the retriable error, so a longer stall still doubled the batch.

**Rejected.** A longer wait at the seal. It would stall the partition's other writes, and help no deposed leader.

**Cost.** If a member stays away, such a send fails after 20 s, though consumers get its records. An application that stops at a failed send stops there. The producer's later answers wait behind it. As for an idempotent retry, a new member counts while it still copies
the history that has the batch. A leader of an earlier release counts for no other node.

**What remains.** A producer whose own timeout is shorter repeats the batch unasked. A wait below every library's timeout would fail sends at each short stall.

**Tests.** `MinInSyncStoriesTest.aSlowMemberFailsNoPlainBatchThatIsStored`, `norDoesAShortStall` and `aPlainBatchThatAMemberNeverGetsIsNotAcknowledged`. `norIsItStoredTwiceWhenItsProducerRetries` has the longer stall, and `norWhenItsProducerGivesUpEarly` is expected to fail.
The tester's three rounds doubled 27, 19 and 36 records before the fix, and none after it (one run each).
On real nodes, librdkafka stored its record twice in stalls of 16 and 27 s with the first fix. It now stores each once, and is told of an error in the second (one run each).

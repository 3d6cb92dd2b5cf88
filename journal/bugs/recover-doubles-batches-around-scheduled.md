# After `recover`, Java stored the batches around a scheduled one twice

**Found by** a model tester, who had [the fix for such a batch's own rest](retry-doubles-rest-of-scheduled-batch.md) to break.

**How it showed.** A producer had three batches stored and unanswered, the second with scheduled records. Only a store survived. The first
retry got error 45, so Java began a new epoch, stored all three again, and reported success.

**Cause.** No batch in a store names the producer of scheduled records, so its sequences had a gap. At the gap the recovery dropped what it
knew of the producer, and all before it counted as out of order.

**Fix.** The batches before a gap stay known, and a retry is matched with them before the gap is considered. A batch in the gap that has only
scheduled records is stored under a stand-in, once. A batch whose times had all passed is all rest, and its retry now adds nothing; that was
found by reading. Replicas of earlier releases fold the same states, and only their answers differ.

**What failed,** on paper: a placeholder for the gap among the producer's batches. Later batches push it out, and a lost batch would then pass for stored.

**Tests.** `RecoveryStoriesTest.norAreTheBatchesAroundItStoredAgain` and `norIsOneWhoseTimesHadAllPassed`.

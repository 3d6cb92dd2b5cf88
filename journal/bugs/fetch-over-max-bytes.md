# A Fetch answer passed its limit though no batch did

**Found by** the model tester of public reports.

**How it showed.** librdkafka with `receive.message.max.bytes` just above `fetch.max.bytes` dropped its connection
again and again.

**Cause.** The first partition's batch may pass the limits. While it was read from disk, other partitions filled the
answer from memory, and it was added on top.

**Fix.** If it does not fit, the other partitions' records are taken out, and go first in the next fetch.

**Cost.** Those records wait for one more fetch.

**Test.** `FetchTest.aFirstBatchThatIsReadLateDoesNotTakeTheAnswerOverItsLimit`.

# Lowering `max.message.bytes` stored a retried batch twice

**Found by** the model tester of the core.

**How it showed.** A stored batch's answer was lost, and the limit was lowered. The retry got MESSAGE_TOO_LARGE, so Java
split it, and stored all 100 records again in a new epoch.

**Cause.** The port refused by size before anybody had asked the producer table, and by a config that it had not confirmed.

**Fix.** The port confirms the catalog first. It then asks the leader whether the batch is stored (`find_retry`), which
answers once all that it had appended has committed.

**Cost.** An oversized batch takes two quorum reads to refuse, and gets a retriable error while the catalog is out of reach.
A leader of an earlier build says that it is not stored.

**Test.** `ProduceTest.acknowledgesTheRetryOfABatchThatIsOverALimitWhichWasLoweredSince`.

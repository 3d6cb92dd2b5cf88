# librdkafka hung after an abort with no flush

**Found by** model testers of steering and of transactions.

**How it showed.** With no fault, 6 of 6 producers of librdkafka 2.14 that aborted with no flush stood for over 20 s in an abort or commit, on Baton and on Kafka 4.4. So did 6 of 6 that had records refused. Those that flushed first never did.
Another load had 4 to 6 stalls of 10 or 60 s in 85 s on Baton. On Kafka 4.4 that one soon died of `INVALID_TXN_STATE`.

**Cause.** The library skips the sequences that it purged. A batch behind that gap is queued again after the abort's purge, is never sent, and the flush waits for it.
It queues a batch again at any retriable error, which Baton gave to every batch but the oldest, and at `OUT_OF_ORDER_SEQUENCE_NUMBER`, which Kafka gives.

**Fix.** In a transaction, each batch behind a real gap gets `UNKNOWN_PRODUCER_ID`. The library fails it for good, and its abort starts a new epoch. A batch waits for the answers before it, which show whether the gap is real (`SequenceGaps`).
The first load then had no producer stand still, and the second ran 2,217 transactions with no stall, of which 11 had to abort. Just before, four of its five producers had been fenced after 60 s.

With refused records, 4 of 12 still hung. A leader put off the refusal of an oversized batch, by a retriable error, while any batch of its producer was parked behind a gap.
Now only a copy of the same batch does that, and none of 12 hung. Each figure is of one run.

**Cost.** A batch that overtook its predecessor would now fail its transaction. librdkafka drains a partition before a retry or a change of leader, so it sends none.
The simulator's stand-in does, and 4 of 60 seeds failed until it took the new code as it had the old.

**Wrong guess.** The hang was first left as the library's, since Kafka shows it too.

**What remains.** A retriable error that crosses an abort, as when a leader changes, can still hang it.

**Test.** `SequenceGapsTest.librdkafkaRetriesNoBatchBehindAGapInATransaction` and `ProducerStoriesTest.onlyAParkedCopyOfTheSameBatchPutsItsRefusalOff`.

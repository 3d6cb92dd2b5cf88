# librdkafka hangs or stalls after an abort with no flush

**Open. Found by** model testers of steering and of transactions.

**How it showed.** With no fault, 6 of 6 producers of librdkafka 2.14 that aborted with no flush stood for over 20 s in an abort or commit, on Baton and on Kafka 4.4. So did 6 of 6 that had records refused. Those that flushed first never did.
Another load had 4 to 6 stalls of 10 or 60 s in 85 s on Baton. On Kafka 4.4 that one soon died of `INVALID_TXN_STATE`.

**Cause.** The library skips the sequences that it purged. A batch behind that gap is queued again after the abort's purge, is never sent, and the flush waits for it.
Baton's part is the 10 s for which it answers a gap with `NOT_LEADER_OR_FOLLOWER`. A change of leader once hung an abort with no gap, so a move may too.

**Fix left to try.** The hang is the library's. For the stall, call such a gap real at once, give every batch behind it `OUT_OF_ORDER_SEQUENCE_NUMBER`, and do not send a transactional librdkafka on by a retriable error.

**Test.** None, as the hang is inside the library.

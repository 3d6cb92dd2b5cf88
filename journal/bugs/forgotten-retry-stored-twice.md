# A forgotten producer's retry was stored twice

**Found by** the model tester of the core.

**How it showed.** After an idle hour on crowded nodes, a retry got code 59 and was stored again in a new epoch. That took
a first copy that had expired or been trimmed, or a producer's clock an hour ahead and 17 MiB of other records.

**Cause.** "No retained batch matches" was taken for "never stored". And a batch that looked new by its own timestamps
was let through whenever the search gave up or never ran.

**Fix.** A miss is proof only if nothing was ever removed, or nothing since half an hour before the batch's time, which the
leader now says (`retained_since_ms`). Otherwise the answer is -1. A batch that looks new is searched for through
256 MiB, and on a node that cannot search it gets a retriable error.

That still trusted two clocks: a retry looked new if its producer's was over half an hour ahead, or its node's as far behind. So a partition now
notes the producers that store timestamps over 25 minutes ahead, and the latest such timestamp (`StampedAhead`). The leader says after which
timestamp a batch is new (`new_after_ms`): half an hour ago by most members' clocks, or that latest one if the producer is among those.

kafkajs gives a retry new timestamps, and Sarama can. So for any library but Java and librdkafka, the search also goes back through 16 MiB from the batch's time.
Each such producer that wakes costs those reads, once for each partition that has forgotten it.

That left such a retry whose first copy had been removed, or lay further back. By its timestamps it is the new batch of any producer that wakes, so only its sequence can tell.
From level 11, a producer whose row goes leaves its last batch behind, in about 15 bytes of the partition's state (`IdleProducers`). Its next batch gives it the row back, so the usual rules judge it, and no library is told anything.
Four are kept for each row of the table. Beyond that the oldest are dropped, and their ids noted. A batch of such a producer is refused unless the search finds it, or its library is Java or librdkafka, whose timestamps prove it new.

On one real node with a heap of 128 MiB, whose clock skipped an hour, 33,000 producers crowded others out. Two of those then retried a deleted batch with new timestamps, one after a `kill -9`.
Before, both were stored twice, and an idle kafka-python failed every send, as it never starts a new epoch. Now both got their first offsets, and idle kafkajs, librdkafka and kafka-python went on.

| Option | Verdict |
|---|---|
| Refuse what the search cannot prove absent | Built and taken back: every kafkajs producer that woke failed for good |
| Search the whole log | It misses what has expired |
| Keep last batches only as evidence for the port | Built first, as it needed no feature level. It stopped the doubles, but a woken producer still needed a new epoch, so kafka-python still failed |
| Rows in a lane of the store | No bound but the disk. Not built: the fold does no I/O, and the lane would have to be moved, verified and recovered |
| Last batches in the state, which give rows back, and a refusal beyond them | **Chosen** |

**Cost.** Up to 60 bytes more for each 100 of a crowded table, in the heap and in checkpoints. A woken producer needs room in the table, even for a retry.
One of another library than those two that sleeps while five tables' worth of others come must be replaced, as its sends to that partition fail. So can an old one's first send there, since the dropped ids are kept as ranges.
A dropped Java or librdkafka producer's new batch fails if it has old timestamps, and the partition has since removed records of that age. So does that of one whose clock is ahead, while it is behind the latest timestamp of any other such producer.

**What is left.** A producer that was forgotten below level 11 is judged by its timestamps alone.

**Tests.** `IdleProducersTest`. In `ProduceTest`, `findsAForgottenProducersRetryThoughItHasNewTimestamps`, `searchesFarForAForgottenProducersBatchThatOnlySeemsNew`,
`startsNoNewEpochForAForgottenProducersBatchThatMayHaveBeenRemoved` and the three after it. In `ProducerStoriesTest`, `aFullPartitionRefusesNewcomersUntilOthersAreIdleAndStillKnowsTheirRetries` and `aForgottenProducersRetryDoesNotSeemNewThoughItsClockIsAhead`.

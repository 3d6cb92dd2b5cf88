# A final refusal is an entry, and bars the batch's earlier copies

## The problem

Three answers tell an idempotent producer that its batch is not stored and never will be: "out of sequence" for a gap, "too large", and
"too far ahead". The producer then gives the records up, or sends them again under other numbers. But a deposed Baton leader forwards what it
has read, where Kafka's refuses it. So a copy that lay in a paused node was stored after the verdict.

A model tester showed it with stock Java 4.4: the leader was paused with A and B unread, its heir called the gap before B real after 10 s,
and the log ended `A, B, B`. The same had been [seen for sizes](bugs/too-large-then-stored.md), and patched for one limit.

## Options

| Option | Verdict |
|---|---|
| A longer timer | Any pause can be longer |
| Drop a batch whose client has hung up | Narrows the window. A copy can also wait in a link or a queue, or behind a close that has yet to arrive |
| The leader notes the verdict, and takes that epoch only through the node that asked | It cured the tester's script. The note is lost with the leader, has no bound, and keeps out a client that changes nodes |
| Bar the batch for the rest of its epoch | Java retries a batch that is not its oldest in the same epoch. By its source, librdkafka ends the producer when its oldest is out of sequence. And a batch could never be sent again after its limit was raised |
| Bar copies from connections older than the verdict | A connection's age is not its bytes' age: one can wait at a paused node's port |
| **Bar it until it brings the index of the refusal** | Chosen |

A new try is byte for byte an old copy, so the difference must come from its cause. The reply to a refused or barred batch carries the entry's
index. The port keeps it for that connection and first sequence, and attaches it when the batch comes again. A client has a batch in flight only
once, so that copy was sent after the entry committed. A later refusal raises the index, and bars it in turn.

## The bound

A producer has one span of refused sequences, which goes when it is past them. A span counts as one more producer in the table, and is forgotten
with its producer, whose range then bars the whole epoch. So no new limit or timer decides anything.

## Wrong guesses

- Giving the index to all later batches of the connection that heard a verdict. A paused node gets verdicts of its own for stale copies, and would vouch for those behind them.
- One span with no further care. A client that retried B and C together had C refused again, which barred B again, for ever. A barred batch now ends its producer's gap.

## What else it showed

The simulator's new client, which has a batch refused while its copy is on a slow way, hung one of 60 seeds. A leader asked itself for barriers until
an entry had committed, and a lone member confirms each in the same turn. The last release has that loop.

librdkafka is now told of a real gap at once after a change of leader too, where it [waited 10 s](bugs/oversize-records-stall-producer.md).

## Cost

One entry for each final refusal. A refused batch that is sent again on another connection needs one more retry. The fold looks at one empty map for each batch.

## What remains

- Below feature level 6 nothing is logged, and the verdict is as it was.
- A refusal for a missing right is not logged, so a copy that was let in before the revocation can be stored, earlier or later. To bar it, a client with no right would have to write to the log,
  and could bar any producer's batch. To report it, a node would tell such a client what the log holds. The error for a missing topic is retriable, and promises nothing.
- By reading, kafkajs keeps its socket when a request times out, so two of its copies can lie on one connection, and the second can get the first's index.
  It never renumbers, so the harm is a record that is stored after its send has failed.

**Tests.** `RefusalStoriesTest`, `RefusalsTest`, `PastRecordStoriesTest` and `ProduceTest.onlyTheConnectionThatHeardARefusalVouchesThatItsNextBatchIsNew`.
`RefusedMeansAbsent` catches the mutant `producers-store-a-refused-batch` at seed 4.

## Details that the manual leaves out

These are as of 0.11.0.

### What each error means

| Code | Meaning |
|---|---|
| -1 `UNKNOWN_SERVER_ERROR` | The batch may have been stored: the log cannot show it, and either it is an old retry, or its producer may have been forgotten and nothing shows it to be new. Or it has no sequence numbers, is stored, and has waited 20 s for `min.insync.replicas` copies |
| 6 `NOT_LEADER_OR_FOLLOWER` | Not stored: the leader is elsewhere or absent, an earlier batch has yet to arrive, or this one was refused on another connection and must be sent once more |
| 7 `REQUEST_TIMED_OUT` | The leader was lost meanwhile, or the transaction's coordinator is out of reach. The batch may have been stored |
| 19 `NOT_ENOUGH_REPLICAS` | Not stored: a queue or the producer table is full, or fewer replicas than `min.insync.replicas` are in sync |
| 20 `NOT_ENOUGH_REPLICAS_AFTER_APPEND` | Stored and shown to consumers, but on fewer replicas than that. Only an idempotent producer gets this, as any other would store the batch again |
| 45 `OUT_OF_ORDER_SEQUENCE_NUMBER`, 47 `INVALID_PRODUCER_EPOCH`, 48 `INVALID_TXN_STATE` | As in Kafka |
| 46 `DUPLICATE_SEQUENCE_NUMBER` | Records are stored under these sequences, and the log cannot show which. Only Java and librdkafka get it, and take it for success |
| 56 `KAFKA_STORAGE_ERROR` | Not stored: a replica's disk is full, or has too little room for the batch |
| 59 `UNKNOWN_PRODUCER_ID` | Not stored now: the partition may have [forgotten the producer](../docs/guarantees.md#3-a-retry-is-stored-at-most-once), which must start a new epoch. Transactional librdkafka gets it in place of 45, at which it would hang or end |

| Request | Case | Fields | In Baton |
|---|---|---|---|
| Produce | sequence gap, overlapping retry, unknown producer | `errorCode=6` | For 10 s a gap may be a batch that is still being forwarded. After that the code is 45. After such a final refusal, the next batch with that sequence can get code 6 once, and its retry is stored. A producer's first batch must have sequence 0, unless it wrote to a deleted topic of the same name |

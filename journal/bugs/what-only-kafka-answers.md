# What an adoption cannot prevent, as only Kafka answers

**Partly open. Found by** `scripts/clients adoption`, and a model's reading of the design.

## A cut repeats and reorders

A cut is an election, and Kafka's old leader refuses the next write of every producer. The control restarted Kafka 4.4's three brokers twice, on starved cores, and moved nothing:

    scripts/clients adoption --steps steady,upgrade --rounds 2

| Producers, with about 9,700 messages each | Lost | Stored twice |
|---|---|---|
| Four of kafkajs | 2, 4, 3, 12 | 5, 0, 2, 2 |
| librdkafka 1.9 and kafka-go, without idempotence | 0, 0 | 3, 1 |
| Sarama 1.50 without idempotence | 10 | 0 |

Its table does not count reorderings.

| Harm | Why no node can prevent it |
|---|---|
| A batch is stored twice | The old leader's tail has acknowledged `acks=1` batches, and refused ones that will come again. The log does not say which. Dropping the tail loses the first kind, and dropping equal batches loses true repeats |
| Batches change places | Kafka refuses one, and the producer sends its next to Baton first. Nothing in that batch shows a predecessor |

### Other ways to cut

These were tried on five brokers of Kafka 4.4 alone, on three busy cores. The four partitions of a topic went from two leaders to two others, 20 times in one run of each.
kafkajs sent four messages in each call, one of them without a key. librdkafka wrote to another topic, without idempotence.

| The elections | kafkajs: acknowledged | lost | twice | librdkafka: twice | reorderings |
|---|---|---|---|---|---|
| One partition every 0.1 s | 4,636 | **24** | 83 | 54 | 3 |
| All in one request | 11,548 | 0 | 94 | 16 | 9 |
| The same, while a follower holds back every acknowledgement | 3,708 | 0 | 320 | 138 | 12 |
| All in one request, just as the only kafkajs producer has had its answer | 560 | 0 | 26 | 210 | 18 |

So no timing prevents repeats and reorderings. But one request for a whole topic prevented the drops, and [that is how cuts now go](kafkajs-drops-at-a-cut.md).

## A retired broker takes a change

Kafka's controller commits it, and the broker acknowledges it. The envoy can only see that afterwards, and reports it.
Copying it was not built: the two sides share no order, so it could undo a later change. If a grant is made in Kafka and then revoked on Baton, the copy would bring it back.

## `abandon kafka` aborts a transaction that had committed

Two Kafkas can have given the same copy, though one then committed and the other aborted. Committing would show aborted records, and leaving it open stalls `read_committed` consumers for good.
The records stay readable with `read_uncommitted`.

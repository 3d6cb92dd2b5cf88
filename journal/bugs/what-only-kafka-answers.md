# What an adoption cannot prevent, as only Kafka answers

**Open, with no possible fix. Found by** `scripts/clients adoption`, and a model's reading of the design.

## A cut drops, repeats and reorders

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
| kafkajs drops a message | Its retry partitions the messages again, and skips the brokers that have answered. If one of Kafka's refuses and another accepts, the message is dropped before any node has seen it |
| A batch is stored twice | The old leader's tail has acknowledged `acks=1` batches, and refused ones that will come again. The log does not say which. Dropping the tail loses the first kind, and dropping equal batches loses true repeats |
| Batches change places | Kafka refuses one, and the producer sends its next to Baton first. Nothing in that batch shows a predecessor |

## A retired broker takes a change

Kafka's controller commits it, and the broker acknowledges it. The envoy can only see that afterwards, and reports it.
Copying it was not built: the two sides share no order, so it could undo a later change. If a grant is made in Kafka and then revoked on Baton, the copy would bring it back.

## `abandon kafka` aborts a transaction that had committed

Two Kafkas can have given the same copy, though one then committed and the other aborted. Committing would show aborted records, and leaving it open stalls `read_committed` consumers for good.
The records stay readable with `read_uncommitted`.

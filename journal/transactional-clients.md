# Transactions at the Kafka port, and stock clients in moves

[The coordinator](transaction-coordinator.md) and [the fold](transactions-in-the-fold.md) keep a transaction whole. This entry is about the rest: whether unmodified
libraries and frameworks get through a move, an upgrade and faults with each input processed once.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| When is a producer sent to a new coordinator? | Only once its node is to go, at EndTxn or TxnOffsetCommit | At once, as members are. Forwarding costs a hop, where a refusal costs a backoff, and an old client a proof that its request is new. Sarama closes its connection at a refusal, so none may come while batches are on it |
| When is a KIP-890 batch's partition enrolled? | Before the batch is written, in one call for the request. Each client loop remembers 4,096 enrolments | While it is written, which saves an fsync round but [stores refused batches](bugs/refused-batch-fences-other-transaction.md) |
| What does ApiVersions offer below level 8? | The APIs, but not `transaction.version` | Neither. Clients keep a connection's versions, so they could not use it once the level is raised |
| In which order does a fetch list aborted transactions? | As they first appear in its batches | By first offset. By its source, kafkajs takes up one item at each record, and would deliver aborted ones |
| Where does a rejoined member with no commit start? | As before. It is given a position only where its partition was empty, and there the stable offset is the end | |

The comparison with Kafka now runs whole transactions in every version. It found two differences in answers, which the manual lists.

## What the stock clients found

`scripts/clients FORM --transactions` runs each library as a pipeline. Java 4.4 and librdkafka 1.9 passed at once. The others showed five faults:

| Seen | Cause | Change |
|---|---|---|
| kafkajs processed an aborted record | Ours. A forwarded fetch cut its own replica's cached batches at the *leader's* stable offset, before that replica had heard of the abort | `Tail` cuts them at its own |
| kafkajs processed records twice, in a move in both of two runs | Its slow handler left gaps between fetches, so the old node had to ask for the leader's end anew. An answer that was due meanwhile refused that partition. kafkajs then rejoins while it handles records, and fetches them again | The answer leaves that partition out. No repeat in the next five moves. A stop must still refuse, so the gate names the client |
| Sarama 1.50 hung for good, in the first move of both runs | After a refusal it retries the batch through one producer of the new leader, and queues the next messages at another, which nothing wakes. A steady stream would, but a transaction awaits them | It is forwarded until its node stops, and the gate names it. No hang in the next five moves |
| librdkafka 2.14 hung in `send_offsets_to_transaction` | It keeps a group's coordinator in a cache after that node has left Metadata, and looks again only when a connection opens or closes | The port closes it after 1 s of silence there. After a drain, 3 of 9 idle producers hung before. Now none does, and the slowest takes 1.8 s |
| Java 2.8 stood still for 10 s and 22 s in two upgrades | It was throttled, to be closed. While it awaits its coordinator's connection, it does not wake when a throttle ends | Its batches are refused instead: 1.2 s at worst in two upgrades |

Wrong guesses: Sarama's hang was first put down to a coordinator bug of the same hour, and kafkajs's aborted record to its own filter. The first attempt to repeat librdkafka's hang
failed, as the producers had not refreshed their metadata. Java's stall passed the check, which judged no waits then.

Not tried: holding Sarama's Metadata at every node until its retry is answered would probably let a drain send it on. It rests on timing, so the gate would have to stay.

## Results

Worst wait from input to output in seconds, of one run, or of up to three upgrades. Six to eight nodes and all clients shared four cores, mostly with a compiler, so these show stalls, and not speed.
A record passes two topics and two transactions. Every committed input was in the output exactly as often as it should be, in order, and no aborted one was. No planned step gave an error.

| Pipeline | Move | Back | Upgrade | `retire` | Move under faults | Upgrade under faults |
|---|---|---|---|---|---|---|
| Java 4.4 | 2.2 | 1.5 | 1.2 | 0.4 | 1.8 | 5.1 |
| Java 4.4 with KIP-848 | 3.7 | 1.6 | 1.4 | | 1.7 | 5.0 |
| Java 2.8 | 2.8 | 1.7 | 1.2 | 0.5 | 12, before its fix | 31, before its fix |
| librdkafka 2.14 | 2.5 | 2.7 | 2.5 | 0.4 | 2.8 | 6.5 |
| librdkafka 1.9 | 2.5 | 1.8 | 2.1 | | 2.0 | 5.1 |
| kafkajs 2.2, skipping handled offsets | 5.4 | 3.4 | 6.4 | 1.3 | 5.6 | 38, with a restart |
| Sarama 1.50, a message at a time | 5.1 | 5.3 | 5.8 | 2.5 | 5.0 | 18 |
| Kafka Streams 4.4, with a store | 2.2 | 2.6 | 2.1 | | 2.8 | 8.5 |
| Spring Kafka, of Spring Boot 3.5 | 4.5 | 2.9 | 2.5 | | 2.0 | 8.8 |
| Flink 2.2, a checkpoint each second | 2.0 | 2.6 | 2.1 | | 2.0 | 9.3 |
| The same, failing every 15 s | 3.6 | 2.6 | 4.3 | | 5.0 | 10 |
| The same, with pooled transactional ids | 4.3 | 2.5 | | | 3.1 | |
| Debezium 3.7 on PostgreSQL, in exactly-once Connect | 2.6 | 2.3 | 3.4 | | 4.2 | 10 |

With no precaution, kafkajs and Sarama 1.45 and 1.50 passed four moves. Eleven pipelines and a second realm shared the cores then, and moves cost kafkajs up to 10 s.
Streams' idle restore consumers never notice a close, so each drain waited its full 90 s for them.

## What plain messages pay

One node carried 10,000 one-record requests a second from 300 light producers, beside other work on the machine. This is its CPU for a message in µs, without the compilers,
in five alternating runs of 15 s. The later build has all of this release's changes, and ran first in the last two pairs.

| Build | Runs | Mean |
|---|---|---|
| 0.5.0 | 85.2, 89.4, 87.3, 85.6, 83.8 | 86.3 |
| With transactions | 93.9, 94.2, 86.7, 84.6, 82.5 | 88.4 |

That is 2.5% more, and the pairs range from 2% less to 10% more. So it does not prove the limit of 3%.

Nor do [six alternating runs of `share`](figures-of-earlier-releases.md#a-message-at-feature-level-8) on 32 cores, as the host took a quarter of them in four runs. A starved realm answers fewer, larger fetches, and so looks cheaper.

| Run, in order | Cores taken | Fetches for a message | Client and protocol threads, µs | Storage threads, µs | All, µs |
|---|--:|--:|--:|--:|--:|
| 0.5.0, which fell 25 s behind | 8.6 | 0.05 | 18.8 | 14.8 | 46.2 |
| 156e9513 | 7.7 | 0.25 | 53.3 | 12.9 | 75.8 |
| 0.5.0 | 6.9 | 0.26 | 55.0 | 5.3 | 69.6 |
| 156e9513 | 0.7 | 0.81 | 69.2 | 7.7 | 88.1 |
| 0.5.0 | 7.8 | 0.22 | 52.3 | 5.5 | 66.7 |
| 156e9513 | 1.5 | 0.77 | 70.3 | 8.5 | 89.0 |

In the three runs with about 0.25 fetches, the threads that run the code of transactions cost the same in both builds. The later build's total is 9 to 14% higher there, nearly all in the storage threads.
[Later runs](fewer-cold-objects.md) found a likely cause in the timing of checkpoints. The two quiet runs lie within [b2ac008a's 80 to 89 µs](figures-of-earlier-releases.md#a-message-at-feature-level-7) on another machine.

## Details that the manual leaves out

These are as of 0.11.0.

### Waits after an abort

A producer whose coordinator has moved is forwarded, and is sent on at the end of a transaction once its node is to go.
Without KIP-890, the first offsets after an abort must be shown to be new. Java repeats them once by itself, and other libraries wait 0.2 s.
The first batch on each connection waits 0.2 s too, in every library.

| Client | Behaviour | What to do |
|---|---|---|
| librdkafka | After a refused record, or an abort that purged sends, it skips or reuses their sequences. The next send there can fail with `UNKNOWN_PRODUCER_ID` | Abort again, as the error says. That starts a new epoch |
| librdkafka | `send_offsets_to_transaction` can hang once its group's former coordinator has left Metadata. So after a change of nodes, Baton wakes a producer that is silent for 1 s there by closing its connection, twice in a row at most, and again after 12 s | Ignore the disconnection |
| kafka-python | **It hangs for good at any error in the answer to its offsets, or if its coordinator comes back to a node that has closed it**, as in an upgrade. So it is forwarded until a drain or `retire`. With its own `client_id` it can hold those for 6 minutes | Restart a producer whose commit does not return |

With those precautions taken, pass `--accept clients`. Sarama 1.45 with a `ClientID` of its own can pass for kafkajs, and then refuses no step. The journal has each library's waits.

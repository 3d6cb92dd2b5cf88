# A planned move stalls librdkafka without idempotence that has few requests in flight

**Found by** a model tester of producers.

**How it showed.** librdkafka 2.14 wrote 200 messages a second through a planned move. Its slowest send, in one or two runs each:

| Partitions | `max.in.flight` | Without idempotence | With it | Without, and the attempt below |
|---|---|---|---|---|
| 60 | 1 | 5.6 and 6.4 s | | 3.5 s |
| 180 | 1 | 8.7 and 9.6 s | 0.8 s | 5.5 s |
| 180 | 5 | 3.1 s | 0.6 s | 1.9 s |
| 180 | The default | 0.2 s | | |

On busy cores it took 18 s, and 14 s in the last release.

**Cause.** Each partition's first batch [waits 100 to 350 ms](W5-pause-reorders.md) for an earlier one that may be on its way to the old leader.
librdkafka sends each partition in a request of its own, so the waits add up, until 10 s after the last change of leader.

**What was tried first.** librdkafka learns all of a topic's leaders at once. So after one full wait, the partitions that had come to that
node no later were only confirmed by the old leader. But a move hands partitions over in the order in which librdkafka writes to them, so many still
waited, and a producer of many topics gained nothing. It was not kept.

Two more attempts moved all waiting to the old leader, which needs none once the producer has no connection there. The second also closed that
connection when it was idle. One run each, on a busy machine with data in memory, gave 5.2 and 11.3 s, against 14.6 s without them and 3.9 s with
idempotence. Neither helps while the producer still writes other partitions to that node, and the close can cross a batch. They were not kept.

Refusing each first batch with a retriable error would let the waits run side by side. It was not built, as it fails the sends of a producer with
no retries, and nothing shows which those are.

A partition that came later may have been learned of just now, and no node can tell. One allowance for a whole connection would end the stall, and
give up the order that the waits are for.

**What was kept.** Those attempts fail singly, and work together. The old leader does all the waiting, and closes an idle connection that has been waited for. And one wait does
for every partition that came to the node no later, of any topic. Four producers of 2.14 each wrote 200 messages a second through one move of 720 partitions in 11 to 15 s, with
all six nodes on three cores of a busy machine. Their slowest sends, with none out of order:

| | 180 partitions, 1 in flight | The same with 5 | 30 topics of 6, 1 in flight | 180, 1, idempotent |
|---|---|---|---|---|
| Before | 9.8 s | 4.6 s | 8.9 s | 0.1 s |
| The old leader waits, and closes | 8.0 s | 3.4 s | 4.9 s | 0.4 s |
| And one wait does for earlier partitions | 4.5, 4.9, 7.4 s | 0.7, 0.7, 1.4 s | 1.7, 2.8, 4.2 s | 0.2, 0.7, 0.8 s |
| And the move takes partitions from the last | 3.4, 5.2, 7.0 s | 1.0, 1.1, 2.3 s | 1.5, 2.8, 4.9 s | 0.4, 0.8, 0.7 s |

The last gained nothing, and was not kept. It was one reversed loop in `Survey.ofTopic`.

**Cost.** A producer that uses a new topic learns of that topic's leaders alone. If it then learns of another's, a batch of that one which the network has lost can be overtaken.

**What remains.** With one request in flight it can still take over 3 s. In a traced run each new leader had up to seven full waits, and each other partition's confirmation took 30 ms.

**Tests.** `KnownClientFailuresTest.aPlainProducerWithOneRequestInFlightIsNotStalledByAMove`, and two in `UnreadWritesTest`.

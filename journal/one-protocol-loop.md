# One protocol loop for a node

## The problem

Most requests hold one record, so the cost of a request decides throughput. On the test machine, waking a thread on another
core costs 27 µs, against 3 µs on the same core, and one loop makes about 50,000 unbatched socket round trips a second.

## Options

**Partitions sharded over a loop for each core.** This was the plan. A client's connection carries many partitions, so nearly
every request hops to another loop and back anyway. Each loop would batch its own messages to each peer, which multiplies
socket writes and heartbeats by the number of cores. Routes, links and the catalog would need sharing between threads, and the
simulator would have to model that.

**One loop for all partitions, and a loop for each core for clients' sockets.** The hops are the same, the costly part (sockets,
checksums, decompression, encoding) still uses every core, and everything that a node has for a peer goes in one write. The
core needs no lock.

## Choice

One loop. Only this side was built, so the comparison is reasoned. The limit is plain: a node's protocol work cannot use more
than one core. Under `depot`, with three nodes each leading 6,700 messages a second and following twice that, the loop is about 65%
busy. `Replicas` is keyed by partition and could be split if that limit is met.

## When the limit was met

The load is `scripts/measure rate`, on 20 cores of an otherwise idle 32-core AMD EPYC virtual machine, one run each. From 50,000 requests a
second three nodes' loops were over 90% busy, and the servers used under half of their cores. The load was not the limit: its sends were 5 ms late at p99.

The profile was flat. Following took 26%, clients' requests 24%, leading 21%, and encoding, decoding and sending for peers 18%. Only the
last needs none of the core's state, and envelopes are immutable, so it could move to another thread with no lock.

| Peer connections | Requests a second | Loop busy | Acknowledgement p50, ms | p99 | Servers' cores |
|---|--:|--:|--:|--:|--:|
| On the protocol loop | 70,000 | 95% | 11 | 68 | 8.9 |
| Outgoing ones on their own loop | 70,000 | 94% | 16 | 67 | 8.8 |
| All on their own loop | 70,000 | 80% | 6.2 | 35 | 9.2 |
| On the protocol loop | 100,000 | 95% | 36 | 120 | 8.7 |
| All on their own loop, which keeps a beat | 100,000 | 95% | 23 | 80 | 10.1 |
| All on their own loop, with no beat (kept) | 100,000 | 94% | 21 | 68 | 10.1 |

We feared the two further hops at ordinary loads. Under `depot` the median was 10 ms without the loop, 12 with a beat on it and 9.8 with
none, and a million messages cost 180, 180 and 184 s of CPU. A node with under three client threads does without it.

Beyond that, more nodes do what more loops would: five on the same cores carried 130,000 at a p99 of 59 ms, and six 140,000 at 57 ms.

With six, at 120,000 a second, the busiest loop is 70 to 80% busy, the servers use 14 or 15 of their 20 cores and the load 10.5 of its 12. We tried for a cheap gain
there and found none that stood out from the host's noise. Each cell has two runs, with the cores that the host stole in brackets.

| At 120,000 a second | Acknowledgement p99, ms | A node's longest pause, ms |
|---|---|---|
| Six nodes | 152 (0.1), 45 (0.0) | 73, 27 |
| Five nodes, whose loops are near 90% busy | 116 (0.4), 106 (1.3) | 51, 32 |
| Six, with a young generation of 400 MB that promotes at once | 89 (0.2), 59 (0.0) | 52, 35 |
| Six, with eight collector threads and earlier promotion | 62 (0.0), 59 (0.0) | 19, 19 |
| Six, with 8 workers for the load in place of 12 | 129 (0.8), 119 (0.0) | 42, 27 |

## Kafka's limit

Our first search was unfair. It kept the brokers from step to step, deleted each step's topics, and warmed up for 10 s. Kafka's p99 was then
311 ms at 30,000 a second, on a busy host, and 359 and 327 ms at 40,000. Fresh brokers that had warmed up for 40 s carried 35,000 at 57 ms.
So each step now has fresh servers and 30 s.

# Spacing fetches by congestion

**Problem.** In `share` a message takes 0.9 fetches and 5 packets. A server that does nothing showed that the real test machines carry that rate only with about 0.3 fetches.
A consumer gets 62 messages a second from a node, so a gap of G seconds leaves 1 / (62 G + e^(-62 G)) fetches for each: 0.9 at 8 ms, 0.41 at 38 and 0.27 at 60.
But at the same rate on one machine, deliveries should stay under 30 ms. So the rate alone cannot set the gap.

| Signal | Verdict |
|---|---|
| The median wait of writes, one to one | It was the only one, and stays as a floor. It gives 50 ms only once writes wait 50 ms |
| The same, times eight | Not built. A slow disk would delay consumers for nothing |
| The probes' round trips to peers | Not built. They include both protocol loops, which fetches do not use |
| TCP's smoothed round trip to consumers, less its minimum | Kept. The lower quartile of 16 connections, and never more than the writes' wait, as a slow consumer also acknowledges late |
| The lateness of a client loop's timer | Kept, as the median of 16. It covers a full loop and one that waits for a CPU |
| Retransmissions | Not built. A network that drops packets without first queueing them is noticed only by the writes' wait |

Each millisecond of such delay adds a millisecond of gap for every 750 answers a second, up to 200 ms. In `FetchSpacingTest`, 7 ms leave 0.2 to 0.33 fetches a message.

Single runs of 12 s on an idle 32-core AMD EPYC virtual machine, and of 11 s at a sixth of the load on five cores, of a machine that lost 2 to 4 to its host:

| Job | Spacing by congestion | Fetches a message | Acknowledgement p50, p99, ms | Delivery p50, p99, ms |
|---|---|--:|---|---|
| `share` | On, and nearly always zero | 0.83 | 12, 31 | 14, 33 |
| `share-packets`, at 95,000 packets | On | 0.77 | 13, 48 | 16, 58 |
| | Off | 0.79 | 16, 50 | 18, 55 |
| A sixth, at 10,000 packets | On | 0.43 | 46, 174 | 60, 205 |
| | An earlier build, with other differences | 0.46 | 66, 184 | 75, 232 |

So it stays out of the way where there is room, and **none of these runs shows a gain.** The limit of 95,000 did not bind: the guess was that the queue counts both directions,
and it counts only what a node receives. The job's default is now 55,000, which has not been run. In the small runs the CPU was the limit.

## Counting from the first record

A gap after the last answer mostly passes with nothing to gather. Holding the first record for 8 ms has the same longest wait, and leaves 1 / (1 + 0.008 r) fetches for a message, at r messages a second for a consumer.
It was built, and is last in the parent of "Space fetches from the last answer again".

`IN_MEMORY=yes TRAIN=no SECONDS_TIMED=10 scripts/measure share --rate 50000 --warm-up 18s`, in turns on an idle 32-core machine:

| 8 ms | Fetches | Packets | Client loops' system µs | Server µs | The load's µs | Delivery p50, ms | Delivery p99, ms |
|---|--:|--:|---|---|---|---|---|
| After the last answer (kept) | 0.90 | 5.04 | 28.0, 27.4, 32.1 | 91, 90, 107 | 55, 53, 64 | 13, 12, 13 | 22, 21, 24 |
| After the first record | 0.72 | 4.67 | 25.6, 25.4, 25.2 | 87, 82, 87 | 54, 49, 50 | 20, 20, 20 | 28, 28, 28 |

It saves a fifth of the fetches, 7% of the packets and some 3 µs. But nearly every delivery then waits the whole 8 ms, on a node that has room. Where packets are short the gap grows anyway,
and there a hold would keep more fetches past the 40 ms of the next section.

## Bare acknowledgements

Linux waits 40 ms for an answer to carry its acknowledgement. So a gap of 50 ms costs more packets than one of 38, and gaps from 38 to 60 are not used.

After a late answer Linux also acknowledges the next request at once. On real machines, where the median write took 38 to 52 ms, a node sent one bare acknowledgement for two answers.
Turning `TCP_QUICKACK` off after every send [had gained too little](client-sockets.md) on loopback. It is now done only after a late answer.
A trial with plain sockets, ten connections for 14 s, with log-normal delays:

| Median answer, ms | Bare acknowledgements for an answer | With the option |
|--:|--:|--:|
| 12 | 0.05 | 0.02 |
| 30 | 0.49 | 0.30 |
| 45 | 0.82 | 0.53 |

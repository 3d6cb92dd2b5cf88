# Quotas

**Problem.** Connections take turns, but a tenant that sends all it can still fills the disks' and links' queues for everyone.

Three nodes shared two cores, and two librdkafka producers a third. The greedy one sent 100 kB records, and the quiet one single records of 100 bytes.
These are three alternating runs of 10 s, after 6 s of warm-up, on a shared machine:

| The greedy producer | Its MB/s | The quiet one's p50, ms | Its p99, ms |
|---|---|---|---|
| With no quota | 201, 225, 233 | 17, 14, 14 | 81, 84, 68 |
| With 2 MB/s on each node | 6.5, 5.9, 5.9 | 1.0, 1.1, 1.0 | 16, 8.6, 6.5 |
| Absent, one run | | 0.7 | 1.4 |

## The design as built

| Choice | Why | Rejected |
|---|---|---|
| A quota is a realm config | The catalog already orders, bounds, moves and recovers those | A table of its own |
| A token bucket for each tenant on each node, with 10 s of credit | Each connection waits for the debt as it was at its own request, so they take turns | Kafka's sampled windows, which forget a debt after 11 s |
| A throttled request waits unread, before `Admission` | It holds no room, and the waits that pace a move or mark overload never see it | Holding the answer, which would count as a slow write |
| A throttled client counts as heard from | It would otherwise pass for stranded, and halt a move | |
| Beside a second cluster, an address over its quota is delayed and not closed | The same | Closing it, as Kafka does |
| Batches that a retry could harm are read at once for 10 s after their node loses a partition | A new leader waits only 2 s for the old one's unread batches, which would then be overtaken | Lifting the throttle only at that leader's question. A close can come first |
| No wait is over 5 s for such a producer | Its request would time out, and be stored twice. The price is that one request in 5 s always passes | Kafka's unbounded throttle time |

With no quota set, a connection has no `Throttle`, and a request costs two looks at whether the catalog has changed. That was not measured.

## What went wrong

All 25 stock clients ran through a move and back under one quota, of 9 kB/s produced and 6 kB/s fetched on each node. Nothing acknowledged was lost, doubled or reordered, and no client was taken for stranded.

- kafka-python's last batches expired after 120 s. Its sender takes a throttled connection for one that will wake it, and sleeps until the next send. It is now told of no throttle time.
- The bound of 5 s was meant to rule out timeouts. But librdkafka without idempotence ignores throttle times and has no limit on requests in flight, so its backlog in the sockets can pass its 60 s.
  With a small backlog the node saw the close and dropped the rest. With a full socket the close lay behind the data, and 1 record of 400 was stored twice. This is open. A `ClientLivenessCheck` before each such batch would narrow the race.

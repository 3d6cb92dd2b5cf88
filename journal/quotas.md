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

## Details that the manual leaves out

These are as of 0.11.0.

### Corners

| Quota | Counts | Longest wait |
|---|---|---|
| `producer_byte_rate` | Produce requests, at the node to which they are sent. A batch that is sent on to another leader is free | 30 s, or 5 s if [a retry could harm](../docs/clients.md#when-a-partition-moves) the producer |
| `consumer_byte_rate` | Fetched records. An answer has one second's worth, or one batch | 5 s, and then an empty answer |
| `request_percentage` | Time on a client thread, and 5 µs for each unit of work, in percent of one thread | 1 s |
| `connection_creation_rate` | New connections of an `ip`. Kafka's admin client can also set it for a user or client id | 5 s, after the login. An `ip` waits 1 s before its handshake and is then closed, unless the realm has a second cluster |

- A connection that its producer has closed stays until its writes with `acks=0` have had their turns.
- Each connection gets one request in per longest wait, so keep a producer's requests below what its quota allows in that time.
- A producer that a retry could harm is not made to wait for 10 s after its node has lost a partition, or while that node is about to stop. It pays afterwards, for up to a minute.
- A realm has up to 10,000 quotas, with names of 255 characters, and a node keeps count for its 20,000 latest tenants. `controller_mutation_rate` is refused.

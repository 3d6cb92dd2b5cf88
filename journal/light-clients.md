# Light clients

**Problem.** 300 stock producers and their consumers take about ten cores. The faults that we fear need 40,000 producers and 9,000 groups.

**Choice.** Clients of our own on one Netty thread in each process, on the stock client's message classes and its `FetchSessionHandler`, feeding the
same checks as stock clients. A load is split by topic, so no process needs another's record, and only histograms and each partition's worst wait are merged.

- *Sharing connections among producers* would need fewer processes, but admission and reconnection are part of what is tested. One process cannot
  hold 40,000 connections for one partition, so `--past-producers` fills a producer table with clients that come and go.
- *Topics of 40 partitions*, as in `depot`, would have each message read by 15 groups, over some 360,000 fetch connections. `counts` has topics of 3.

**Cost.** At a twentieth of `counts` the one thread used 0.67 of a core, on a machine whose load average was three times its 32 cores. In a profile, 55% of
that was in system calls, and 23% in one kernel spin lock under `send`, which wakes the broker. No method of ours took more than about 1% by itself, so nothing was tuned.

**Wrong guesses.**

- That a closed socket is gone. Its descriptor was reused within the same batch of epoll events, and the new socket was read before it had connected. Connecting
  now waits for the batch to end.
- That a producer has at most five batches of a partition unanswered. The limit is for each connection. Light clients copy that, and a storm during a move
  stored six batches twice on a broker that remembered five. The stock producer, given a new leader while the old one was silent, had ten in flight.

## Details that the manual leaves out

These are as of 0.11.0.

### Loads

A **stock** client is Kafka's Java client 4.4.0, with its defaults but for manual commits and starting at the earliest
offset. A [**light**](../docs/testing.md#light-clients) one is the bench's imitation of it.

| `--load` | Clients | Partitions | Producers | Groups | Messages a second |
|---|---|---|---|---|---|
| `small`, the default | stock | 48 in 4 topics | 8 | 4, and a lagging one | 500 |
| `depot`, which takes about ten cores | stock | 1,200 in 30 topics | 300 | 30 | 20,000 |
| `counts` | light | 24,000 in 8,000 topics | 40,000, each on 1 to 5 partitions | 8,100, and 900 dormant | 100,000 |
| `counts-wide` | light | the same | the same, but 200 on 1,000 each | the same | 100,000 |
| `northwind` | light | the same | 40,000, each on 1 to 10 | the same | 1,500,000 |
| `fan-in` | light | 240 in one topic | 2,000, each on all | 1 of 12 members | 10,000 |
| `fan-out` | light | 3 in one topic | 10 | 2,000 | 10 |

Every number has a flag, and `--scale 0.1` multiplies all the counts and the rate. Producers are idempotent, and send at
Poisson times, with Zipf keys and 200 to 1,000 random bytes. Groups commit once a second. Other flags add scheduled
messages, a backlog, storms of retries, a surge in the rate, and groups that sleep, churn or seek back.

### The report

A message's wait runs from its *intended* send time to its acknowledgement, or to its delivery to a group that keeps up
if that is later. The **worst wait** is the longest on each partition. A failed send or commit counts as infinite. A
quiet partition gets a probe after 500 ms, or 1 s in light loads, so a stall shorter than twice that can go unseen
there. A high *send delay* means that sends blocked, or that the bench was short of CPU. `behindMs` is the time for which light
clients had over 1,000 sockets unread, which adds to the waits.

A run fails unless all of these hold, in the warm-up too:

- Every group reads every acknowledged message, intact, at its acknowledged offset, and reads nothing that was not sent.
- A light producer's batch that gets `DUPLICATE_SEQUENCE_NUMBER` needs no offset, but is read exactly once. The report counts these as `duplicateSequences`. A stock producer hides that code, so its offset -1 fails the run unless it schedules messages.
- Offsets have no gaps, no message appears twice, and each producer's messages are in order.
- No scheduled message is read early. With brokers on other hosts, give `--clock-skew`, or use [`baton fleet`](../docs/testing.md#many-hosts).
- A consumer skips or rewinds only at a rebalance, to its group's commit.
- No commit or end offset falls. These are sampled each second, so a fall that heals in between is missed.
- No record is deleted before `retention.ms`, less a second, and no offset within the log is called out of range.
- With `--topic-config cleanup.policy=compact`, groups may skip records, but each ends with every key's latest. Stock producers then make every tenth message a tombstone.
- Retention overtakes no group. This failure, `ReadBeforeExpiry`, is no loss, but leaves those records unchecked.

A violation is logged at once, and then what each replica and the coordinator answer when asked again. A run that is cut
short, as by `--drain-limit` or a worker's death, reports what it has and fails as `Unchecked`.

`--planned` also fails on a client error or a rebalance, and `--max-wait` on a longer worst wait. `--read-back` has
fresh clients read everything again at the end.

### Light clients

A machine runs only a few hundred stock clients. Light ones speak the protocol directly, thousands to a thread, each
with its own connections, metadata and sequence numbers. They follow the stock client's defaults for batching, retries
and groups. They differ in that they close unused connections sooner, do not validate positions, ignore throttle times,
and have no TLS or SASL. Their threads wake once a millisecond, which adds up to 1 ms to a send and to an answer.

They run in worker processes of up to 9,000 connections, each of which needs 20,000 open files and 750 MB. A move passes `--planned` only with `--assign-percent 0` or another `--commit`, because
[an `assign` consumer's asynchronous commit fails](../docs/clients.md#what-to-know-of-each-client) once.

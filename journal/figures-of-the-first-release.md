# Figures of the first release

This was the page on performance at 0.1.0, with the targets of that time. [Performance](../docs/performance.md) has the current figures.

Baton fsyncs on a quorum before each acknowledgement. Kafka 4.4.0 ran without fsync, except [where it says so](#kafka-with-fsync).
[The bench](../docs/testing.md#the-bench) checks every answer. [Measuring](../docs/testing.md#experiments) describes the jobs and Kafka's settings, and [large runs](large-runs-of-the-first-release.md) has larger realms.

The **worst wait** of a partition is its longest time from a message's intended send to its acknowledgement, or to its delivery to
a caught-up group if that is longer. The tables give its p99 and maximum over partitions. The **send delay** is how late the load itself
sent a message, which counts in every wait. A cell lists its runs in order.

## Targets

| What | Target | Measured | Verdict | Bottleneck |
|---|---|---|---|---|
| Worst wait: move | p99 control + 50 ms, max 250 ms | p99 144, 105, 103 ms; max 156, 118, 118 ms | The max is met, and the p99 missed by 3, 5 and 15 ms | The load's own delay is 66 to 137 ms of it. [Other runs](#a-move) reached 665 ms |
| Worst wait: there and back, at 400 a second | The same | max 787, 459, 628 ms there, and 153, 271, 202 ms back | Missed | [Cold targets](waits-in-a-move.md#there-and-back): the worst is in the first 2 s, and compilers take 5 to 8 cores |
| Worst wait: rolling upgrade | The same | p99 138, 122, 121 ms; max 148, 130, 150 ms | The max is met. The p99 is met once, and missed by 22 and 33 ms | The load's own delay is 28 to 53 ms of it. The rest is not traced |
| Partitions changing cluster | 400 a second, at the waits above | 279 to 316 there, and 353 to 364 back | Missed | 400 was the pace asked for. The times include the command's start and the last handoff |
| Commit p99 in a move | 100 ms | 33, 38, 45 ms | Met, but not at 400 a second | |
| Steady acknowledgement p99 | 15 ms | 21, 19, 18 ms | Missed | The producers' linger is 5 ms, the load's own delay 4 to 6 at p99, and [the loops' beat](busy-loops-and-cold-targets.md) 2 |
| CPU for a million messages | A quarter of Kafka's | 28%, 27%, 27% | Missed | [Cache misses](cache-misses.md) on the protocol loop, whose profile is flat |
| Highest rate of one-record requests | 4 times Kafka's | 2.4 times in each round, at p99 100 ms | Missed | [One protocol loop](one-protocol-loop.md) a node. With six nodes the busiest is 70 to 80% busy at that rate, the servers use 14 of 20 cores, and the load 10.5 of 12 |
| One-record requests led by a 4-core node | 25,000 a second at p99 25 ms | [Carried, but queued](large-runs-of-the-first-release.md#one-nodes-share) | Missed | The same loop |
| Worst wait: a node killed | 1 s | 0.3 s in a steady load, and 0.3 to 1.5 s in a move | Met in seven kills of eight | Not traced. The miss was [before heaps were touched](#failures) |
| A silent node's partitions take writes | 1.5 s | 0.9 s | Met | |
| Seal to open | p99 20 ms | None over 20 ms in two runs; 28 of 222 in a third | Met in two of three | Not traced. The third had a slower machine |
| Big batches, bytes a core | Twice Kafka's | 1.1 times | Missed | [Flat](big-batches.md): compilers 24%, copies and checksums 18%, files 17%, sockets 12%. Writing once would give at most 1.3 times |
| Producers' p99 beside a backlog reader | Unchanged | 18 ms against 19 | Met, in one run | |
| Source released | 1.25 × bytes / copy rate | 1.01 × | Met | |
| History copy, unthrottled | 200 MB/s a node | 208 to 245 for the node that copies most | Met | With five at once, the disk that they share |
| Live p99 in a throttled copy | 1.5 × control | 1.9 × | Missed | [The disk that all nodes share](copy-rate.md), and then the collector |
| An idle node | 150 MB | 180 MB | Missed | [The JVM takes over 100](training-and-memory.md), huge pages 22 and the first heap 21 |
| An idle connection | 8 KB | 4.1 to 8.6 KB resident | Met in one of three | 1.9 KB is live. The rest is heap that has been touched once |
| A producer on a partition | 100 B | 79 to 90 B | Met | |
| Restart with 1,200 replicas, until renewed | 5 s | 3.4 s | Met | |

Scheduled messages' lateness, and a node's memory at the full rate of `northwind`, have no figure here.

## Beside Kafka

The machine is an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB, with everything on loopback and one disk. Its host is shared, and both
systems' waits grow when the host is busy: it stole at most 0.6 cores in these runs. The commit is "Dismiss long-idle clients over 2.5 s", trained.
Baton and Kafka took turns for three rounds, and no run is left out. Both have a heap of 2 GB that is touched at the start. Half of the machine's memory was touched
once beforehand, so that the first to run would not pay for that.

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=20
```

`depot` is 300 stock Java producers and 30 groups of two, 1,200 partitions with three replicas, and 20,000 messages a second.

### Steady load

```sh
scripts/measure            control --load depot --warm-up 20s
scripts/measure --on kafka control --load depot
```

| | Baton | Kafka |
|---|---|---|
| Worst wait p99, ms | 91, 50, 38 | 75, 69, 104 |
| Worst wait max, ms | 102, 62, 39 | 85, 78, 112 |
| Acknowledgement p50, ms | 10, 10, 10 | 14, 14, 14 |
| Acknowledgement p99, ms | 21, 19, 18 | 39, 31, 29 |
| Commit p99, ms | 17, 15, 17 | 27, 22, 21 |
| Servers' cores | 4.1, 3.9, 3.9 | 14.5, 14.5, 14.7 |
| CPU for a million messages, s | 204, 195, 194 | 726, 724, 731 |

### A move

Baton moves everything from 3 `segments` nodes to 5 `packs` nodes that have not served before, and the old cluster is retired and
stopped. Kafka has no handoff between clusters, so it reassigns every partition from 3 brokers to 5 others, 10 at a time.

```sh
scripts/measure            move --load depot --warm-up 20s
scripts/measure --on kafka move --load depot
```

![The longest wait in each second: under 160 ms throughout Baton's moves, and about 1 to 3 s for over a minute of Kafka's reassignment](waits.svg)

The plot has all of Baton's runs, and Kafka's second, which has its best p99.

| | Baton | Kafka |
|---|---|---|
| Worst wait p99, ms | 144, 105, 103 | 2,394, 2,271, 2,551 |
| Worst wait max, ms | 156, 118, 118 | 3,325, 2,892, 3,676 |
| Acknowledgement p99, ms | 44, 35, 40 | 1,217, 1,032, 1,366 |
| Commit p99, ms | 33, 38, 45 | 286, 276, 297 |
| Send delay max, ms | 137, 66, 71 | 133, 134, 184 |
| Until released, or reassigned, s | 12.1, 12.1, 12.0 | 68.8, 73.8, 68.8 |
| Until retired, s | 16.7, 16.4, 16.5 | |
| Checks | No violation, client error or rebalance | [`CommitsKept`](../docs/testing.md#experiments) broke 160, 0 and 40 times |

Four more moves at this commit, on another such machine, had worst waits of 104 to 129 ms. Fourteen on three machines, shortly before it, had 109 to 665 ms,
mostly [as the last partitions left](waits-in-a-move.md#the-end-of-a-move). One possible cause remains: the old nodes delete their files on the disk that all share.

Larger batches cost Kafka longer waits. In one earlier pair of runs, 100 partitions at a time took 32 s with a worst wait of 9.4 s,
and 10 at a time took 89 s with 3.6 s. Fewer than 10 were not tried.

### There and back, and a rolling upgrade

```sh
MOVE_OPTIONS="--handoffs-per-second 400" SECONDS_TIMED=12 scripts/measure move-back --load depot --warm-up 20s
scripts/measure upgrade --load depot --warm-up 12s
```

| Baton | There and back | Upgrade of three nodes |
|---|---|---|
| Worst wait p99, ms | 461, 293, 462 | 138, 122, 121 |
| Worst wait max, ms | 787, 459, 628 | 148, 130, 150 |
| Commit p99, ms | 162, 151, 136 | 24, 24, 50 |
| Send delay max, ms | 75, 93, 84 | 43, 28, 53 |
| Time, s | Cut over in 4.2, 3.8, 4.3, and back in 3.3, 3.4, 3.4 | 70.2, 70.3, 72.3 |

No run had a violation, a client error or a rebalance. The upgrade has no control of its own length, and Kafka ran neither job.

A set pace skips the ramp in which a cold target warms up. At this one, [two of six trial runs](waits-in-a-move.md#there-and-back) waited over 1 s: 1,004 ms on a
busy host, and 1,170 ms on a quiet one.

### One-record requests

```sh
export SECONDS_TIMED=10
RATES="120000 150000" OLD_NODES=6 scripts/measure rate
RATES="50000 60000" KAFKA_SETTINGS="num.replica.fetchers=6 num.network.threads=8 num.io.threads=4" scripts/measure --on kafka rate
```

| | Messages a second | Acknowledgement p50, ms | p99, ms | Under 100 ms | Servers' cores, of 20 |
|---|--:|---|---|---|---|
| Baton, six nodes | 120,000 | 16, 15, 15 | 68, 57, 70 | Yes | 14.1, 14.2, 14.3 |
| | 150,000 | 66, 33, 192 | 256, 102, 1,212 | No | 13.7, 14.3, 12.2 |
| Kafka, three brokers | 50,000 | 32, 25, 23 | 94, 70, 63 | Yes | 18.3, 18.8, 18.7 |
| | 60,000 | 40, 43, 40 | 147, 173, 152 | No | 18.3, 18.4, 18.4 |

In every round Baton kept the limit at twice a rate at which Kafka did not. Every run passed its checks. On other such machines, six nodes had a p99 of 45 and
152 ms at 120,000, the latter as the machine's first run of this load, and 79 ms at 130,000.

Each system has the best layout that was tried for these cores. Three Baton nodes reach about 100,000 a second, and five had a p99 of 116 and 106 ms at 120,000.
Kafka's were tried once each at 50,000 a second, on hosts that were not equally busy:

| Brokers | Replica fetchers | Network threads | I/O threads | p99, ms |
|--:|--:|--:|--:|--:|
| 3 | 6 | 8 | 4 | 99 |
| 3 | 4 | 8 | 8 | 122 |
| 6 | 2 | 3 | 8 | 136 |
| 3 | 8 | 12 | 8 | 151 |
| 3 | 2 | 6 | 8 | 255 |
| 3 | 1 | 4 | 8 | 446 |

The fifth is the script's default, which the other jobs use.

### A hot partition, and a killed node

These two jobs ran side by side, each on half of the machine, at "Give peer connections a loop of their own". There are two alternating runs.

```sh
SERVER_CORES=0-9   CLIENT_CORES=10-15 RATE=10000 SECONDS_TIMED=15 scripts/measure --on SYSTEM hot --warm-up 25s
SERVER_CORES=16-25 CLIENT_CORES=26-31 scripts/measure --on SYSTEM restart --load depot --scale 0.25 --partitions 1200 --warm-up 20s
```

| | Baton | Kafka |
|---|---|---|
| Acknowledgement p99 on the hot partition, ms | 16, 12 | 28, 33 |
| On the others, ms | 17, 12 | 28, 31 |
| CPU for a million messages, s | 326, 341 | 863, 862 |
| Worst wait max when a node is killed, ms | 328, 305 | 10,691, 11,420 |
| From its start until all replicas are whole, s | 6.3, 16.2 | 13.0, 20.8 |

### Kafka with fsync

`--on kafka-fsync` does not carry these loads on this machine, with the script's settings. These runs alternated with those of the last section.

| Job | Result |
|---|---|
| `control --load depot` | Acknowledgement p50 of 14.2 and 12.6 s. In the first run 11,155 sends failed, and in the second the worst wait was 72 s |
| `move --load depot` | Stopped, unfinished, 260 s after the job's start, twice |
| `RATES=10000 ... rate` | Acknowledgement p50 of 13.2 s and p99 of 15.3 s. A run at 20,000 was stopped after 170 s |

Its brokers used about 4 of their 20 cores. The rate that it can carry was not found.

### Idle nodes, big batches and a backlog

These alternated beside other work on a machine of the same kind, so sizes and CPU mean more than times. `backlog` had cores 8-23 and 24-31.

```sh
SECONDS_TIMED=10 scripts/measure --on SYSTEM idle
SECONDS_TIMED=10 scripts/measure --on SYSTEM batches --warm-up 15s
TRAIN=no BACKLOG_MB=2000 SECONDS_TIMED=8 scripts/measure --on SYSTEM backlog --load depot --scale 0.25 --warm-up 15s
```

| | Baton | Kafka |
|---|---|---|
| An idle node, resident, MB | 180, 180, 179 | 486, 485, 491 |
| Its live heap, MB | 12, 12, 12 | 152, 152, 152 |
| Cores for three | 0.06, 0.06, 0.06 | 0.20, 0.16, 0.17 |
| An idle connection, resident, KB | 8.6, 4.1, 8.5 | 11.6, 10.8, 12.3 |
| Cores for 120 MB/s in big batches | 1.57, 0.95 | 1.39, 1.45 |
| Producers' p99 alone, and beside a reader of 2 GB, ms | 19 and 18 | 158 and 433 |
| That reader's time, perhaps from the page cache, s | 7.5 | 19.1 |

The machine was so busy during `batches` that Baton fell 7 s behind in its second run, and Kafka 13 to 36 s in both. On a quiet one, at "Copy a
large payload fewer times", Baton used 1.55, 1.57 and 1.48 cores and Kafka 1.70, not alternated. The table of targets uses those.

## With TLS and logins

`SECURE=1` adds TLS on every port, SCRAM and ACLs. These are single runs on an otherwise idle 32-core machine, at "Refuse topic ids in an
early Metadata version alike with ACLs on", with touched heaps.

```sh
export SERVER_CORES=0-11 CLIENT_CORES=12-31 SECONDS_TIMED=15
scripts/measure control --load depot --warm-up 25s
scripts/measure move    --load depot --warm-up 25s
```

| | Plain | Secured |
|---|---|---|
| Control: acknowledgement p99, ms | 14 | 15 |
| Control: CPU for a million messages, s | 132 | 176 |
| Move: worst wait max, ms | 305 | 726 |

No run had a violation, a client error or a rebalance. With the usual 12 cores for the load, a secured move **failed** the 3 s limit: its
worst wait was 31.6 s, from the first timed second on, and the load's own sends were 26 s late at p99.

## Copying history

One disk served all nodes. The first run had a quiet 32-core machine, at "Let a large cluster's balancer take a step for each node", and the
others a busy one, at "Spread a paced copy evenly".

```sh
NEW_NODES=3 BACKLOG_MB=10000 SECONDS_TIMED=20 COPY_MB_A_SECOND=100 scripts/measure history --load depot --scale 0.25
TRAIN=no BACKLOG_MB=3000 SECONDS_TIMED=3 COPY_MB_A_SECOND=2000 scripts/measure history --rate 500 --partitions 12 --warm-up 2s
```

| History | Released after | Acknowledgement p99, ms | Worst wait max, ms |
|---|---|---|---|
| 10 GB at 100 MB/s, with a slow group still reading | 106 s, or 1.01 times what the rate allows | 23, and 12 in the control | 78, and 38 in the control |
| 3 GB, unthrottled | 12.3, 14.5, 12.3 s | | |

On the busy machine, 2.5 GB at 100 MB/s had a p99 of 120 ms against the control's 11.

## Baton on 8 cores

Each run had its own quiet 8-core AMD EPYC virtual machine, which servers and clients shared. The commit is "Pay for a paced read when it
returns, as before", when heaps were not yet touched. The third runs of `seal` and of the secured move had slower machines.

| Command | Result |
|---|---|
| `scripts/measure seal` | Mean seal to open: 5.2, 7.2, 9.4 ms with 10 producers, and 5.4, 4.6, 11.9 with 40,000. Most of the latter's handoffs are of other partitions, and in the third run 28 of 222 took 20 to 50 ms |
| `scripts/measure pending` | With 10.1 million scheduled messages, a node has 108 MB of live heap and 823 MB resident. A move of them all took 28 s |
| `scripts/measure move --load depot --scale 0.25` | Worst wait max: 0.82, 0.95, 2.57 s. Eight nodes and the clients saturate the machine |
| The same with `SECURE=1` | 2.87, 3.99, 4.58 s. The third failed the 3 s limit, as a write waited 4.12 s. No run had a violation |

## Other jobs

These are single runs, beside other work on a 32-core AMD EPYC virtual machine.

| Job | Result |
|---|---|
| A restart with 1,200 replicas | Renewal, timed apart from the copy of history, took 3.4 s |
| The producer table, [measured alone](training-and-memory.md#a-producer-on-a-partition) | 79 to 90 B for a producer on a partition |
| `scripts/compat timing` | Creating 24,000 partitions takes 2.95 s, listing 9,000 groups 0.02 s, and describing them 0.23 s |
| A move of 24,000 partitions, with one node a side | `move pause` takes 8 s, `move report` 11 s, and `verify` 8 s |

## Failures

Two runs of `scripts/faults waits --load depot`, with all processes sharing an otherwise idle 32-core machine, and moves at 127 handoffs a second.
The first is at "State what verify does not judge", trained, and the second at "Probe a silent node's partitions side by side", untrained.

| Event | Longest write | Longest delivery | |
|---|---|---|---|
| No fault | 62, 40 ms | 64, 40 ms | No false failover in 1,265 partitions |
| A move to a cold target | 909, 531 ms | 1,137, 788 ms | No false failover |
| The source's leader killed in a move | 851, 1,485 ms | 956, 1,485 ms | |
| The target's leader killed | 281, 352 ms | 282, 353 ms | |
| Both killed | 193, 823 ms | 329, 809 ms | |
| A node frozen | 30.2, 30.9 s | 31.1, 31.0 s | Its partitions took writes over new connections after 890 ms |
| A node unplugged | 31.3, 30.5 s | 31.3, 30.9 s | After 874 ms |

The last two times are from the second run. The first probed 10 and 20 partitions one after another, each held for 100 ms as a write without a
producer id is at a new leader, and took 1.7 and 2.8 s.

A stock client waits out its own request timeout of 30 s on a node that is silent.

## Power loss

Two clusters of three nodes ran on five virtual machines of 2 or 4 cores, one of which had a node of each cluster. A sixth ran
`baton bench --topics 4 --partitions 300 --rate 1000 --read-back NEW`. In the middle of a move at 3 handoffs a second, machines lost power, and with
it all that they had not fsynced. This is one run, at "Install a fleet host's secret durably".

| Power lost by | Longest write | Longest delivery |
|---|---|---|
| One source node | 1.0 s | 1.0 s |
| One target node | 0.9 s | 1.3 s |
| A node of each cluster | 1.6 s | 44.7 s |
| Every node | 30.3 s | 30.2 s |

The wait of 44.7 s ran on into the loss of every node, 28 s later. It has the marks of a consumer that
[waits out its fetch](../docs/clients.md#what-to-know-of-each-client) to a node that lost power. The move finished by itself. All 157,770
acknowledged messages were read back from the target, and no check of messages or commits broke.

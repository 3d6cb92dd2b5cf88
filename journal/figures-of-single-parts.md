# Figures of single parts

These are single runs, most of them on 0.1.0, which the manual once held. [Its sizing advice](../docs/operations.md#sizing) rests on the first four.

## Requests for a node, on 0.1.0

On virtual machines whose network is slow and costs CPU.

| Requests a second led by a node, with three replicas | Its cores | Use |
|--:|--:|---|
| 5,000, from 5,000 connections | 1.1 | Moves with waits of seconds, where the machine had no more CPU to give |
| 10,000 | 1.5 | The most to plan for |
| 25,000 | 2.5 | The loop is full, and requests queue for hundreds of milliseconds |

With 2,000 producers for each node, a retry storm took a node from 1.6 cores to nearly 3. At 100,000 partitions, 173 MB were live on a node with 5,000 replicas.

## The store's index, on 0.1.0

Each run of records has an entry in memory. These are the index's objects in a heap histogram, on three nodes each, with 4 to 5 GB in 1,200
to 1,600 partitions.

| Store | For a run or segment | For a GB, measured | For a GB in full files, calculated |
|---|--:|--:|--:|
| `segments` | 320 B | 0.1 MB | 0.005 MB |
| `packs` | 120 B | 0.3 to 0.6 MB, and up to 1.8 until a copy's packs are merged | 0.04 MB |

The entries grow with partitions times files, so a small store costs the most for each GB. A large one should lie between the two columns.

## Copying history, on 0.1.0

```sh
baton fleet load plan ... --load counts --scale 0.004 --assign-percent 0 --backlog 16GB --backlog-partitions 4800
baton move start --from old --to new --copy-rate 1GB --handoffs-per-second 1000
```

| Nodes | Cores of a new machine | Copied by each new node | Until released | MB a second for a node |
|---|--:|--:|--:|--:|
| 3 to 3, from `packs`, with a backlog of 4 GB | 4 | 4.0 GB | 61 s | 66 |
| 10 to 12, from `segments` | 8 | 4.0 GB | 47 s | 85 |

These are single runs with no limit in reach and almost no live load. The default limit is 100 MB a second.

## 80 TB, projected from those

No store of this size has been run. With three replicas on 90 nodes, each holds 2.7 TB.

| | Projection |
|---|---|
| Until all writes go to the target | About 90 s for 24,000 partitions, as a handoff does not wait for history |
| Until released, at the rates above | 9 to 11 hours |
| At 100 MB a second | 7.4 hours |
| A node's index, `segments` | 13 to 270 MB |
| A node's index, `packs` | 0.1 to 1.7 GB, so give it a heap of 4 GB |

## The journal and the stores

    scripts/mvn -pl storage -am test -Dtest=StorageBenchmark -Dsurefire.failIfNoSpecifiedTests=false

These are the worse of two runs on a busy 32-core virtual machine with ext4. Payloads are half
compressible, traffic is skewed, and reads come from the page cache, 1 MiB at a time with one in flight.

| Journal, 600-byte records in flight | Appends a second | p50 | p99 |
|---|---|---|---|
| 1 | 2,600 | 0.3 ms | 1.8 ms |
| 64 | 186,000 | 0.3 ms | 1.4 ms |
| 1,024 | 900,000 | 1.1 ms | 2.5 ms |

| Store, 1 GB | Write | Catch-up read | Flush of 4 MB |
|---|---|---|---|
| `segments`, 1,200 partitions, 600-byte batches | 125 MB/s | 322 MB/s | 853 ms, by an fsync for each |
| `packs`, the same | 203 MB/s | 473 MB/s | 38 ms |
| `segments`, 16 partitions, 16 KB batches | 491 MB/s | 972 MB/s | 52 ms |
| `packs`, the same | 603 MB/s | 848 MB/s | 14 ms |

While a copy fills the store as fast as it can, the journal answers at p99 in 32 ms for `segments` and 10 ms for `packs`, in one run.

`-Dtest=StoreCostBenchmark` adds batches at a steady rate. These are single runs on the same machine, with a heap of 2 GiB.

| For a batch | CPU on the protocol loop | CPU beside it | Allocated |
|---|---|---|---|
| `segments`, 1,200 partitions, 300,000 a second of 670 bytes | 0.6 µs | 2.8 µs | 85 bytes |
| `packs`, the same | 0.6 µs | 1.7 µs | 54 bytes |
| `segments`, 12 partitions, 200 a second of 750 KB | 117 µs | 577 µs | 3.5 KB |
| `packs`, the same | 113 µs | 684 µs | 2.4 KB |

## Admin jobs

`scripts/compat timing`, with three nodes on one busy 32-core machine.

| Job | A tenth of the size | Full size |
|---|---|---|
| Create 24,000 partitions, until each answers | 0.27 s | 2.95 s |
| Describe their 600 topics | 0.02 s | 0.07 s |
| Look a time up in every partition | 0.05 s | 1.05 s |
| 200 look-ups in a partition of 2 million records | 0.51 s | 0.42 s |
| Set 3 offsets for each of 9,000 groups | 2.07 s | 17.44 s |
| List the groups | 0.01 s | 0.02 s |
| Describe them | 0.15 s | 0.23 s |
| Read all their offsets | 0.19 s | 1.70 s |
| Delete them | 0.24 s | 1.39 s |
| Delete the topics | 0.21 s | 1.01 s |

About three quarters of the look-up in 24,000 partitions is the Java client's own CPU time.

## The web page

At 24,000 partitions an answer has 81 kB. With the page's requests once a second, the p99 of a Kafka request's round trip to that node was 1.3 to 3.3 ms, against
1.2 to 2.5 ms without, and the longest 8 to 31 ms, against 4 to 6 (three alternating runs of 4 s, on a busy 32-core machine).

## Stock clients and a frozen node

One node of three is stopped with SIGSTOP for 35 s, and is one of the clients' three bootstrap addresses. These are the worst waits in ms, for an
acknowledgement / for delivery, in three runs each of `scripts/clients table --steps freeze --rate 60` with seeds 1, 2 and 5, on a shared 32-core machine at a
load average of 25 to 80. [Clients](../docs/clients.md#when-a-node-falls-silent) says how clients are freed, and which are not.

| Client | This version | 0.1.0 |
|---|---|---|
| java-4.4 | 1,221 / 1,096; 1,327 / 1,331; 1,154 / 1,158 | 30,046 to 30,151 |
| java-4.4-kip-848 | 1,379 / 1,143; 1,193 / 1,203; 1,141 / 1,140 | 30,020 to 30,118 |
| java-4.4-assign | 1,201 / 1,177; 1,304 / 1,287; 1,296 / 1,291 | 30,055 to 30,130 |
| librdkafka-2.14-idempotent | 1,057 / 1,281; 907 / 910; 685 / 1,080 | 34,982 to 35,099 |
| librdkafka-2.14-kip-848 | 875 / 876; 900 / 1,738; 1,115 / 1,116 | 34,988 to 35,195 |

The same clients' partitions on other nodes pay for it. They waited up to 398 ms in Java and 522 ms in librdkafka, against 89 ms in 0.1.0.

## Stock clients under faults

One run of `scripts/clients faults --seed 909955`, on 0.1.0, had 40 faults in three moves and two upgrades, and 910,167 acknowledged
messages. Every check passed.

| Outcome | Clients |
|---|---|
| Acknowledged and lost | 2 messages, both by kafkajs's own retries |
| Stored twice | 210 messages, none of an idempotent producer |
| Failed sends | None |
| Longest write | 1.1 s in the move with one kill, and 1.6 s in the other moves. In the upgrades 7.5 s, but 14 s for librdkafka 1.9, after a power loss among three nodes |
| Longest wait for delivery | 45 s for kafkajs, 44 s for kafka-python, 34 s for librdkafka and 14 s for Java |

In a run of the client table at a load average of 160, one kafka-python write waited 3.2 s in an upgrade, which breaks promise 5.

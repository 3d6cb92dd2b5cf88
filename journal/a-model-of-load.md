# A model of load

**Problem.** Writes have waited 30 to 50 s where a disk or a link was short, and 119 s [on 150 machines](the-full-rate.md). No seed could show that: the port cost nothing, disks had no rate,
and clients waited for their answers. Real runs could not rank remedies, as the host's disk varies by a factor of two.

**Answer.** `scripts/simulate load` runs the production core, port and storage on finite hardware. It reproduces the shared disk and the narrow link, and explains the waits at 90% of a disk.
At 150 nodes a move breaks 3 s where its control keeps them, but **the collapse of 119 s is not reproduced**. All figures are of 0.8.0's flow control.

## The model

| Part | What it does |
|---|---|
| Loops | Each takes turns as `PacedLoop` does, at a beat of 1 ms, and pays for its work on its host's shared cores. `BusyNotices` is the real one |
| Storage | The real journal and stores run on the server's number of threads. A task runs at once and is then played back, so others hear of it only when the disk has taken its bytes |
| Disks | Writing threads share a rate equally. `--journal-weight` favours the journal |
| Networks | Each host has a queue of 100 ms each way, which drops. Every connection is a TCP stream with Reno's window, a buffer of 4 MiB, and timeouts that double |
| Producers | Open loop, idempotent, with Java's window of five, linger, batches, serial retries, hints, backoff, throttling and timeouts |
| Consumers | Fetch sessions that read every message, and one commit a second for each partition |

Each batch keeps a trail of where it waited, and each resource a record of what it was used for. A disk's write mixes purposes, so it is divided by what the node took in lately.

### Thinning

One thread simulates a few thousand messages a second. So a run has one client in 100 and one partition in 10, and each piece of their work costs that many times as much.
A connection keeps its real rate, so its window fills and its batches grow at the real waits. Envelopes, heartbeats and syncs are not multiplied, as a real node has about as many.
On a busy machine a run of 15 nodes then takes a minute or two, and one of 150 about 10 s for each simulated second.

Limits on a whole node's work must shrink too, or nothing would reach them. They go through `Scale`: admission, `WritePace`, the cache of tails, fetch spacing, hurried polls, links' windows, entries kept in memory,
copies, merges, and the paces of moves, repairs and balancing. Storage's sizes are settings already. **Drains and seat loans are not scaled**, as no scenario has them.

| Other ways | Why not |
|---|---|
| Messages of 60 kB, so that limits in bytes hold as they are | The simulator would copy the real 900 MB a second, three times |
| Partitions thinned by 100 too | A node would lead four, so one more is 25% |
| All 24,000 partitions | Routes alone would take 6 GB at 150 nodes |
| Rewriting constants as classes load | `javac` folds them, and nobody would see that a new one needs it |

### Costs

| Work | µs | Source |
|---|--:|---|
| The protocol loop, for a message at its leader | 19 | A source answered 23,000 a second with its loop 78% busy, which is 34 µs for three replicas |
| At each follower | 7 | Following took about 35% of that loop |
| A client loop, for a request | 22 | A server that only answers Produce. Baton's took 42 for a write and 0.9 fetches |
| The journal's and store's threads, for a kB written | 2.4 | 13 for a message, which wrote 5.5 kB |
| A route; a handoff's entry; a snapshot | 15; 100; 300 | Guessed, to add up to a handoff's measured 6 ms |
| A cold process | 1.5 s of loop, 5 s of compiler | [A trained target's first move](training-and-memory.md), less a guess at its warm work |
| A kB on the loop; a store read; a look-up; a connection | 1.5; 15; 50; 100 | Guessed |

A real host has 3 cores beside its network's, a disk of 240 MB/s and 43,000 exchanges a second, all as measured. That its card also carries 430 MB/s is a guess.

**One figure is fitted: the journal's weight of 4 on a real disk.** With equal shares, slow syncs slowed the move in time, and the shared disk cost only 2.6 to 9.4 s in its first 90 s. In the measured run writes had been quick, and the backlog was in the stores.
A weight of 4 gives that picture. The rations of `scripts/measure` do share equally, so their scenarios have 1.

## Against the measured runs

Cells list every seed that was run on the final model. A disk's percentage is of the model's own 4,900 to 5,300 bytes a message, where 5,500 were measured. Moves were watched for 40 to 60 s unless they ended.

| Scenario | Worst wait measured, s | In the model |
|---|---|---|
| `depot` | 0.09 to 0.12 | 0.16 |
| `tenth`: a move with a storm | 2.0 | 1.4 |
| `shared-disk`, 80% full; its control; `--ample` | **31**; short; 1.2 | **14, 30, 30**; 0.9; 0.8 |
| `narrow-link`; `--copy-first` | **38, 50**; 1.3 | **43**; 0.9 |
| The same moves' length | 90, 95; 96 | 89; 163 |
| `disk-90 --control`; the same at 70% | **9.4, 11.6, 7.3**; 0.7 | **2.9, 6.6, 7.9**; 0.7 |
| `disk-90` | 1.8 to 2.1 | 2.7 |
| `weak-disks`; `weak-cpus` | 6.2; 1.1 | 6.9; 1.8 |
| `packets-90`, and its control | 2.1 to 2.6, and 1.9 to 2.1 | 4.7, and 4.5 |
| `kills`, at 70% of a disk | 1.6 | 6.1, 5.8, 18.8; control 3.0 |

In `tenth` an earlier build's sources had loops 85% busy, and 0.21 fetches a message. The real ones had 70 to 80%, and 0.24.
**The last two rows are too gloomy**, and why is not known. The measured ration of packets has another kind of queue, and the model's kills come every 7 s, while targets' disks are full of copies.

## What it shows

**The shared disk.** In the move's eighth second copies take 42% of the disk, where 20% was free. The sources' backlogs pass 0.8, and `WritePace` all but shuts their ports.
But a port brings only a third of its node's bytes, and following goes on at 50 to 60% of the disk. So the node that is furthest behind serves almost none of its own producers, for 10 to 30 s.
The realm as a whole still acknowledges 58,000 to 220,000 a second. The wait is one node's starvation, and it outlasts the copies, which are down to a tenth by then.

**The narrow link.** Each copy has a connection of its own, and TCP shares by connections. Copies take 72 to 92% of the link, and live writes get 9% where they need 17%.
No node has a backlog or a late write, as the wait is in the producer, so nothing slows the copy.

**A disk at 90%.** The store writes in bursts, which the free tenth absorbs only slowly.

1. A checkpoint must flush the store, at the rate that the journal leaves. It took 3 to 10 s, where the journal fills its 128 MiB in 5 s. So checkpoints run back to back, and on all nodes at about the same time.
2. The journal grows from 160 to 430 MB, beyond its recycled files. **A new file is first filled with zeros**: 33 MB, or 0.6 s of the disk, just when that is behind. Without the zeros, three seeds waited 1.5, 2.2 and 2.8 s, and with them 4.6, 4.6 and 7.8 s.
3. With the store and the zeros beside it, the journal gets a third of the disk and needs nearly half. Commits take 1 to 2 s.
4. After a storm or a change of leader, a producer sends its five batches again one at a time. That makes 4 to 8 s.
5. Past 320 MB `WritePace` starves that node's port, and peers call it slow. Every seed had such verdicts, with no fault. They give its leaders to disks that are as full.

This is the model's cause, and [it has been removed](written-bytes.md#a-disk-at-90).

**Overload.** From 90% of the disks to four times that, the realm goes on acknowledging about 60,000 a second, but one node falls to 4% of its peak. After 30 s of twice the load, the backlog could have been served in 51 s,
and waits were still long after 120 s. So goodput is unfair more than it is lost.

**150 nodes.** Targets share the sources' hosts, as in the real run, and the hosts of 15 nodes at a time have half of their CPU and packets. One seed each, for the first 30 s, in which at most 30% of the partitions moved on short hosts.

| Messages a second | Worst wait, s | Seconds with a write over 3 s | Verdicts; hang-ups; elections |
|---|--:|--:|---|
| 750,000, the control | 2.6 | 0 | None |
| The move (`northwind`) | **6.2** | 13 | 2; 0; 0 |
| The move, `--ample` | 0.5 | 0 | None |
| 1,000,000 with a storm, the control | 14 | 27 | 3; 3; 1,430 |
| The move | 14 | 29 | 4; 2; 1,140 |

The real run at 600,000 had 6.8 s in its move and 9.7 s before it, so the model is near that. A weak host's queue is full and drops packets, and the longest waits are single connections whose timeouts double, as [was seen](tenth-on-real-machines.md).
The move tips such a host over: copies and routes take 15 to 25% of its packets, and a cold target's compiler a fifth of its cores. At the higher rate, each hang-up is followed by 15,000 to 22,000 retries a second across the realm.

But that dies down when the host recovers, and there are a tenth as many verdicts as the real one a second. Nor did 1,500,000 collapse, with hosts that lost only a fifth: 5.2 s, and 4.0 s in the control.
So the real collapse needs something that is left out here. The likeliest are BBR's small windows, deeper queues, a limit on the whole network, and minutes in place of seconds.

## Remedies, each by itself

Each was a throwaway patch. Those on the disks ran before polls and bootstrap connections were corrected (see below), beside their own unchanged runs.

| Scenario | Patch | Worst wait, s |
|---|---|---|
| `shared-disk` | None | 15, 15, 28 |
| | The copies' floor is 5 MB/s | 20 |
| | Copies also start at 5 MB/s | **49, 48, 48** |
| | Former members are not fed | 14 |
| | No `WritePace` | 29 |
| | No verdicts or hang-ups | 15 |
| `disk-90 --control` | None | 4.6, 4.6, 7.8 |
| | Journal files are not filled with zeros | **1.5, 2.2, 2.8** |
| | No `WritePace`; no verdicts | 4.6; 4.8 |
| `kills` | None | 6.1, 5.8, 18.8 |
| | No copy is urgent | 1.9, 3.8, 10.1 |
| | Leaders return during the move; seats are replaced after a minute | 9.9; 5.6 |
| | All three | 2.5 |
| A kill among nine nodes | Eight peers in place of four | The busiest heir gains 23% in place of 52% |

Rows with one figure are of the first seed, and seeds differ by a factor of two or three. So only the bold rows and the urgent copies say much.

- **Slower copies alone made it three times as bad.** Writes stayed quick at first, so the move sped up. Some 900 partitions were then half moved in place of 290, as in the measured run, and former members took up to 38% of the disk.
  The copy and the number half moved must be limited together.
- **No single patch mends the shared disk.** Each leaves a node that cannot slow the leaders which it follows.
- Skipping the zeros shows their cost, and is no fix: they keep syncs cheap. Preparing files while there is room would be one.

## What is left out

Reads from disk, pauses of the collector, pure acknowledgement packets, the growth of `Beat`, TLS and logins, limits on connections, group members, scheduled messages, retention, upgrades and power losses.
Partitions are about equally busy. A producer never gives up. The catalog's checkpoints cost ten times too much, and a fetch cut short for a new partition returns ten times as late.

## Mistakes on the way

- Merges ran at the disk's full speed, since their pace was not scaled. Any limit that is missed distorts a run silently.
- So did hurried polls: a move had 2.3 fetches a message, in place of 1.1.
- Clients kept their bootstrap connections, so six nodes held all of them, and closed them as the move began. That made a wait of 12 s at 150 nodes, which looked like the collapse.
- Without a history, journals were still growing, and a disk at 80% waited 4.8 s. The rationed scenarios now write 100 s of history first, as the measured runs had.
- The guess was that a move on full, equal hosts would collapse. At 1,200,000 a second it waited 2.7 s, as fetches yield and batches grow.

## Details that the manual leaves out

These are as of 0.11.0.

### Runs under load

`scripts/simulate load` gives nodes finite cores, disks and networks, and loads their real Kafka ports with clients that behave as Java's do.
For each second it prints the rate, the worst wait and where it was spent, the realm's reactions, and what used each full resource.

```sh
scripts/simulate load --help                      # the scenarios, and the options that vary them
scripts/simulate load shared-disk --watch 2       # a move from 6 nodes to 9, with all of node 2's resources
scripts/simulate load shared-disk --control       # the same with no move; --ample lifts the limits
```

Every message must be read once, in order and at its acknowledged offset. The command also exits with 1 if one of these is broken:

| Property | It holds if |
|---|---|
| Goodput never falls | In a surge, each node acknowledges at least 90% of its peak |
| No lasting collapse | Waits are normal 3 s after a disturbance's backlog could have been served |
| Background yields | A move ends, and takes at most a tenth of a full resource while writes wait over 1 s |
| Failure spreads | After a kill, no survivor leads over 15% more, or in a small cluster a fifth above an even share |
| No cascade | Only a node with a fault of its own is deposed, is called slow or hangs up |
| Three seconds | No write or delivery waits that long |

A run simulates one client in a hundred, and multiplies costs to match. So a new limit on a whole node's work must go through `Scale`.
The model says what it leaves out. `northwind` needs a heap of 12 GB or more.

# Large runs of the first release

These were made before release 0.1.0. [Performance](../docs/performance.md) has the current figures.

| Load | Reached | Missed |
|---|---|---|
| [`counts`](#counts) | The full 100,000 messages a second, with waits under 2 s between storms | 3 s in a retry storm, and after some kills |
| [`northwind`](#northwind) | Full counts. At 30,000 a second, planned moves with waits under 3 s and a move back in 42 s. At most, 300,000 a second | The rate of 1.5 million, the 250 ms, and 3 s in a storm and an upgrade |
| [One node's share](#one-nodes-share) | 25,000 one-record requests a second | A p99 of 25 ms |
| [`wide`](#wide) | 1,000 nodes and 102,000 partitions, of which a fifth were moved | The full rate, the 3 s, and a whole move |

No run had a violation. Each is a single run by [`baton fleet`](../docs/testing.md#many-hosts), trained unless it says otherwise, on AMD EPYC virtual machines 1 to 4 ms apart,
whose speeds differ by up to a factor of two. The commit is "Bound what a crowd of shadows has in flight", but for `wide`, which is earlier, and
`northwind` at 30,000 a second, which is "Test how a relay holds its charges".

**The machines were short of CPU.** Their packets pass through a tunnel in software, on their own cores. A loaded node got about 2 of its
machine's 4 cores, and its threads waited for a core about as long as they ran. So at the higher rates, writes waited over a second even with no move.

## counts

20 `segments` nodes to 30 `packs` nodes, each alone on a machine, and 40 load hosts of 3 cores. The new machines have 4 cores. Every run has
24,000 partitions, 40,000 producers, 9,000 groups and 100,000 messages a second. In a storm all the producers reconnect and retry.

```sh
baton fleet load plan ... --load counts --commit mixed --churning-groups 200 --rewinding-groups 20 --scheduled-percent 5 \
  --distant-percent 1 --backlog 2000MB --clock-skew 100ms --storm-file storm --storm-every 60s --workers 1
```

| | `counts` | `counts-wide` | `counts`, with 10 kills |
|---|--:|--:|--:|
| Cores of an old machine | 4 | 8 | 8 |
| Until cut over / released | 86 / 90 s | 79 / 84 s | 131 / 139 s |
| From then until retired | 6 s | 5 s | 2 s |
| Messages acknowledged and checked | 16.6 million | 15.8 million | 21.5 million |
| Worst wait, p99 / max | 4.5 / 5.7 s | 2.4 / 4.1 s | 17 / 47 s |
| Longest wait before the move and its storms | 1.7 s | 0.4 s | 0.4 s |
| In each storm | 5.7, 2.7 s | 4.1, 2.6 s | 3.2 s, hidden by a kill, 3.6 s |
| In the rest of the move | 1.7 s | 1.9 s | See below |
| Acknowledgement, p50 / p99 | 53 ms / 1.8 s | 41 ms / 1.2 s | 39 ms / 1.3 s |
| Failed commits | 480 | 480 | 690 |
| Cores of the median node, old / new | 1.18 / 1.03 | 1.61 / 1.03 | 1.72 / 1.01 |

- There was no rebalance. The 480 failures are `NOT_COORDINATOR`, which [asynchronous commits of `assign` consumers](../docs/testing.md#light-clients) report in any move.
- The first two kills cost 1.8 s at most. After at least two of the others, clients waited out their 30 s request timeout, on 60 connections in all, or
  until a storm reset them. The likely cause, which was not traced, is that the tunnel lost some of the thousands of resets that a kill sends at once.

## northwind

60 `segments` nodes to 90 `packs` nodes, with 24,000 partitions, 40,000 producers and 9,000 groups. In each run one load went through all the steps.

```sh
baton fleet load plan ... --load northwind --rate 30000 --groups 9000 --dormant-groups 0 --assign-percent 0 \
  --scheduled-percent 2 --backlog 1GB --newcomers 112 --clock-skew 100ms --workers 2
```

The faster run had `--rate 300000 --topic-config retention.ms=75000 --workers 1` and no newcomers. A second load, of stock clients, gave it the backlog and a lagging group.

| Messages a second | 30,000 | 300,000 |
|---|--:|--:|
| Old machines | 30 of 4 cores | 60 of 4 |
| New machines | 45 of 3 | 90 of 3 |
| Load hosts | 28 of 3 | 60 of 3 |
| Messages acknowledged and checked | 26.9 million | 208 million |
| Acknowledgement over the whole run, p50 / p99 | 20 ms / 0.75 s | 79 ms / 1.3 s |
| Cores of the median node, old / new | 0.40 / 0.40 | 1.1 in the control / 0.74 |
| Peak resident memory, of which a heap taken at the start | 1.9 GB, 1.5 GiB | 2.5 GB, 2 GiB |
| Move: until cut over / released | 77 / 78 s | 91 / 93 s |
| Move back, at up to 900 handoffs a second | 32 / 42 s | 87 s / 273 partitions still draining at 104 s |
| Move with faults, at up to 300 and 450 a second | 131 s | 116 s |
| Retire | 7 s | 8 s |

The longest waits, in seconds. A [newcomer](../docs/testing.md#loads) writes over fresh connections.

| Step | 30,000: write | delivery | newcomer | 300,000: write | delivery |
|---|--:|--:|--:|--:|--:|
| Control, 20 s | 0.17 | 0.21 | 0.13 | 1.2 | 1.6 |
| Move | 1.7 | 1.8 | 1.9 | 7.0 | 6.9 |
| Move back | 2.7 | 2.9 | 2.6 | 6.9 | 9.9 |
| Move with faults: a retry storm | **3.07** | 3.0 | 1.9 | 4.6 | 15 |
| The target's control leader is killed | 1.2 | 1.2 | 0.41 | 1.5 | 5.2 |
| The link is cut for 10 s | 11 | 12 | 0.42 | 13 | 13 |
| A machine on each side loses power | **3.8** | 31 | 1.3 | 25 | 31 |
| The rest of that move | 1.6 | 2.4 | 1.6 | | |
| The old machines are destroyed | 0.50 | 0.68 | 0.62 | 1.0 | 1.6 |
| Upgrade, by zones of 30 | **5.8** | **9.8** | **3.07** | 16 | 17 |

At 30,000 a second:

- Neither planned move had a client error, and no step had a rebalance. In both moves the longest wait came near the end. Before that, the move's was 1.0 s.
- The waits in the cut needed the link. After the power loss, 680 connections to the silent machines waited out their 30 s. The write of 3.8 s came 22 s
  after the loss, and was not traced.
- 26,806 commits failed, from the cut on. Some were in the upgrade, which breaks the promise of no errors.
- The upgrade had restarted two zones when it was stopped, after 340 s. Its own status requests stalled the nodes, and the balancer held it up.
  Both [are mended](a-thousand-nodes.md#an-upgrade-by-zones), but it has not been run again on real machines.
- At the end of the last move the median machine was 89% busy, although a new machine's two nodes used under half of it even at their peak.

An earlier upgrade by zones, of 90 untrained nodes on 15 machines of 8 cores, with 24,000 partitions, 8,000 producers and 5,000 messages a second, took 243 s. It had no
client error or rebalance, and its worst wait was 4.0 s.

## One node's share

Three `packs` nodes, which each lead a third of the requests and follow the rest. Each row is 20 s.

```sh
baton fleet load plan ... --load northwind --scale 0.05 --rate 75000 --dormant-groups 0 --topic-config retention.ms=20000
```

| A node has | Led by each, a second | Acknowledgement p50 / p99 | Its cores |
|---|--:|--:|--:|
| A machine of 4 cores, shared with the tunnel | 10,000 | 56 / 179 ms | 1.5 |
| | 15,000 | 172 / 782 ms | 1.7 |
| | 25,000 | 504 / 1,279 ms | 1.9 |
| 4 cores of a machine of 8, two runs | 25,000 | 177 / 679 ms, 139 / 407 ms | 2.6, 2.4 |

Every rate was carried in full, within a heap of 2 GiB. The limit in Baton is the protocol loop. At 25,000 a second it ran for 69 to 77% of
the time, and waited for a core for nearly all the rest. [The other figures](figures-of-the-first-release.md) have this load without a tunnel.

## wide

Both runs have 40,000 producers and 9,000 groups, on machines of 4 cores, and both moves were paused before their end. The larger one
lacked one of its 32 load hosts, committed every 5 s, and was untrained. All its nodes but five in each cluster used only the quick compiler.
The smaller one ran before [the mends](a-thousand-nodes.md#what-real-machines-found) that these runs led to.

| Nodes | 60 to 90 | 400 to 600 |
|---|--:|--:|
| Nodes on a machine | 2 | 10 |
| Partitions | 100,000 | 102,000 |
| Messages a second, besides probes | 100,000 | 48,000 |
| Messages acknowledged and checked | 55.6 million | 16.1 million |
| Partitions released | 58,000 | 20,000 |
| Handoffs a second, under load / with none | 55 to 450 / not run | 120 / 210 |
| Worst wait | 30 s | 64 s |
| Cores of the target's control leader / its median node: idle | 0.12 / 0.05 | 0.22 / 0.05, before any topic |
| In the move | 0.72 / 0.78 | 0.28 / 0.11 |
| Cores of the source's control leader / its median node, in the move | 0.72 / 0.61 | 0.42 / 0.28 |
| From a leg's opening until another node has its route, on average | 27 ms | 96 ms, or 61 with no load |
| Until a bystander names all new leaders: after a kill | 0.63 s | 0.33 s |
| After a node freezes | 1.2 s | 0.79 s |
| After the control leader freezes | 1.1 s | 0.85 s |
| Peak resident memory of the median node | 0.6 to 0.7 GB | 0.4 GB |

The smaller realm's failovers were timed under load, by polls of 0.3 s each, and the larger one's with no load. In an earlier run of 1,000 nodes, under load and
while 600 of them fetched the catalog, a kill and a freeze each took 6 s, by polls of 1 to 2 s.

## On one machine

One 32-core machine carries `counts` only just: it runs 50 nodes, 20 load processes and both ends of every connection, and is over 80% busy before anything
moves. These are single runs, trained, on a virtual machine whose host is shared, and whose speed varies enough to change a wait fivefold.

```sh
HEAP=1g OLD_NODES=20 NEW_NODES=30 BACKLOG_MB=1000 scripts/measure stress
HEAP=1g OLD_NODES=6  NEW_NODES=9  BACKLOG_MB=250  scripts/measure stress-kill --scale 0.25
```

| Share of `counts` | Nodes | Cores | Kills | Until released | Longest write | Scheduled messages' lateness, p99 |
|---|---|--:|--:|--:|--:|--:|
| A fifth | 6 to 9 | 24 | 0 | 22 s | 0.91 s | 35 ms |
| A quarter | 6 to 9 | 24 | 4 | 32 s | 2.2 s | 62 ms |
| The same three hours later, and then at a later commit | 6 to 9 | 24 | 2 | 117, 103 s | **11.5**, **10.9 s** | 4.3, 3.8 s |
| A quarter, on a slower day, two runs | 6 to 9 | 32 | 0 | 43, 53 s | 2.9, **3.5 s** | 0.46, 0.69 s |
| The same with `counts-wide` | 6 to 9 | 32 | 0 | 33 s | 2.6 s | 0.31 s |
| The same with kills, two runs | 6 to 9 | 32 | 2 | 52, 66 s | **4.9**, **4.2 s** | 0.93, 0.74 s |
| All | 20 to 30 | 32 | 0 | 195 s | **10.2 s** | 2.2 s |

None had a violation or a rebalance. Those in bold **fail** the job's 3 s limit. The longest write is always in a storm.
[The bottleneck is CPU](retry-storms.md#what-is-left-is-cpu). The slower day's commit is "Let a large cluster's balancer take a step for each node",
the later one is "Let the bench's own retry find its topics created", and the others' is "Wake a kafka-python producer that sleeps through its pause".

**All of `counts` with kills did not finish on this machine**, in its slow hours. One run filled its 67 GB of disk. In another, with smaller values, the load fell over 90 s
behind after the first kill, sends failed, and the node was not renewed within 3 minutes. Two runs of two fifths, one with kills, had waits of 10 and 15 s, and were
stopped before their reports.

## Two sites

A move from three nodes to three that were 40 ms away, with 0.1% loss each way and 200 Mbit/s between the sites. The clients stayed at the source's site.

```sh
baton fleet load plan ... --topics 4 --partitions 120 --producers 20 --groups 4 --rate 2000 --scheduled-percent 2 --backlog 200MB --planned
baton move start --from old --to new --copy-rate 5MB
```

The worst wait was 781 ms at p99 and 1.19 s at most, against 71 ms before the move. Seal to open took 60 ms on average. There was no
violation, client error or rebalance.

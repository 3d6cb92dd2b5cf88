# Cost against its goals

**Question.** What has the work on the data path gained since 0.8.0 (ba7aa10a), and do three of its settings hold on a quiet machine?

**Method.** `scripts/measure` with trained builds, on otherwise idle 32-core AMD EPYC virtual machines. Every run is listed. Both builds had the same load program, and all runs passed its checks.
The large loads took turns. The small ones ran side by side, each on cores of its own. The commits are 0e6a2e45 for a message, fb556dc7 for the later rates and the settings, 4554f739 for batches and counts, and c0c46a84 for the drain and the rate of 180,000.
The host stole at most 0.15 cores, except in one run of `handoffs`, with 0.3, and in `drain`, with 0.7 to 1.2.

## A message

`SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=10 scripts/measure share --rate 50000 --warm-up 18s`, on the host's disk. Nothing was short for Baton: it wrote 240 MB/s, no loop was over 46% busy, and none waited for a core over 3% of the time.
Kafka's network threads waited for one 30% of the time.

| For a message | Kafka 4.4.0 | 0.8.0 | Now | Required | |
|---|---|---|---|---|---|
| Server CPU, µs | 339, 343, 346 | 85, 96, 95 | 93, 84, 80 | Two thirds | **0.93** |
| The load's own, which shows the host's speed | 65, 68, 70 | 51, 55, 52 | 57, 51, 47 | | |
| The protocol loop, µs | | 24.2, 26.5, 26.5 | 24.3, 21.0, 20.7 | Half | **0.85** |
| Heap allocated, KB | 52, 50, 48 | 6.2, 6.2, 6.3 | 2.9, 2.9, 2.9 | 1.5 | **Missed** |
| Packets between peers | | 0.276, 0.253, 0.297 | 0.113, 0.114, 0.113 | Two thirds | 0.41 |
| Bytes written, as Linux counts | 2,048, 2,036, 2,148 | 4,988, 5,201, 5,138 | 4,855, 4,820, 4,835 | 4,700 | **Missed by 3%** |
| Acknowledgement p99, ms | 245, 247, 281 | 25, 25, 26 | 38, 25, 25 | | |

The CPU's gain is within the runs' spread. In the middle run, in user + system µs: client loops 16 + 25, protocol loops 19 + 2, compilers 10, the store 2 + 4, and the journal 2 + 3.

## The highest rate

`IN_MEMORY=yes HEAP=4g SERVER_CORES=0-17 CLIENT_CORES=18-31 scripts/measure share --producers 4000 --linger-ms 0 --workers 14 --rate N`, warmed for 18 or 24 s and timed for 8 or 10.
`baton local` gives a node two client threads. "As on six cores" is `client.threads=3` and `peer.threads=1`, and "forked" adds `data.threads=3`.

| Build | A second | Acknowledgement p99, ms | p50 | Busiest protocol loop, % | Server CPU, µs |
|---|--:|---|---|---|---|
| 0.8.0 | 160,000 | 62, 99, 83 | 21, 37, 28 | 89, 95, 94 | 55, 57, 57 |
| Now | 180,000 | 180, 115 | 41, 33 | 95, 95 | 55, 53 |
| Now | 200,000 | 173, 238, 212 | 64, 81, 63 | 96, 98, 94 | 48, 51, 49 |
| As on six cores | 200,000 | 219, 168, 194 | 82, 56, 69 | 95, 93, 95 | 61, 52, 54 |
| Forked | 200,000 | 213, 123, 121 | 67, 45, 52 | 89, 86, 87 | 68, 67, 65 |
| As on six cores | 240,000 | 234, 308, 325 | 78, 92, 63 | 96, 98, 95 | 45, 46, 45 |
| Forked | 240,000 | 207, 202, 515 | 69, 77, 106 | 88, 88, 89 | 57, 56, 57 |

One and a half times 0.8.0's rate is at least 240,000 here, within 100 ms. **It is missed, and no gain is shown:** two runs at 180,000 did not keep that either. The protocol loop is what is short. It never waited for a core over 2% of the time.

## Batches, commits and counts

The data were in memory, and only the rations were meant to be short. Batches had ten cores for servers and load, commits and rations five or six, and the other jobs eight, with `OLD_NODES=4 NEW_NODES=4` and heaps of 1 GB, or 1.5 at 100,000 partitions.

| Job | Kafka | 0.8.0 | Now | Required | |
|---|---|---|---|---|---|
| `batches`: MB/s for a core | 74, 73, 70 | 79, 75, 70 | 83, 79, 75 | 1.3 times Kafka's | **1.09** |
| The same without the compilers | 102, 95, 93 | 92, 87, 83 | 98, 94, 89 | | |
| `rationed-batches` at 90% of a disk, timed for 12 s: p99, ms | | | 327, 323, 340 | It keeps up | Met |
| `wide-commit`: µs for an offset | 6.5, 6.6, 5.3 | 25, 22, 21 | 22, 20, 19 | Kafka's | **3.3 times** |
| `handoffs` at 24,000: CPU for each, ms | | 7.8 | 9.4, 7.5, 7.5 | 4 | **Missed** |
| The move's time, s | | 78 | 45, 37, 35 | | |
| At 100,000, which took 174 s | | | 9.5 | 4 | **Missed** |
| `drain` at 24,000, s | | 217 | 17, 16, 16 | 45 | Met |
| `pause` at 100,000: worst write, s | | 8.3 | 3.14, 3.06, 2.5, 2.2 | 3 | **Missed in two of four** |

A handoff's figure is all the nodes' CPU during the move, with their timers and a probe, and without the compilers. In `pause` the late writes were those of three partitions and of one. They were not traced.

## Three settings

**The peers' thread stays on from six cores.** On crowded cores it had [cost a lone request 8 to 21%](room-on-the-protocol-loop.md#what-was-tried). This is `IN_MEMORY=yes scripts/measure lone`, on ten cores each.

| | Acknowledgement p50, ms | Mean |
|---|---|--:|
| 0.8.0 | 2.02, 1.95, 2.04, 2.09, 2.05, 2.12 | 2.05 |
| `peer.threads=0` | 2.17, 1.96, 2.15, 2.08, 2.12, 2.40 | 2.15 |
| `peer.threads=1` | 2.25, 2.34, 2.21, 2.31, 2.22, 2.49 | 2.30 |

The thread costs 7%, or 0.15 ms. **So a node of six cores is 13% slower than 0.8.0, where a tenth is allowed**, and a smaller one 5%. That is the price for an eighth to a fifth of the loop on real machines, where the loop limits a move.

**Under six cores, the limits on traps are now 1.** `share --rate 25000` had seven cores for three nodes. `stress --scale 0.05 --rate 25000` moved three nodes to three on eight cores, with two for the load, so that CPU was short on purpose.

| Flags | Protocol loops, µs | Compilers | All | A move's worst wait, s | Released after, s |
|---|---|---|---|---|---|
| Less inlining, and limits of 0 | 40.1, 42.8, 38.2 | 8.5, 8.6, 6.8 | 120, 126, 114 | 3.5, 4.3, 4.2 | 27, 27, 40 |
| **Less inlining, and limits of 1** | 38.4, 39.6, 36.7 | 7.2, 7.4, 5.6 | 115, 120, 110 | 3.5, 4.0, 4.0 | 28, 24, 29 |
| The JVM's defaults | 33.1, 35.2, 32.1 | 17.4, 21.0, 17.3 | 114, 123, 111 | 4.8, 4.3, 5.8 | 34, 38, 48 |

The gain is 4 to 5%, and not the 8 that a harness had shown, but it is there in each pair and the move pays nothing. The defaults are best for the loop, and worst in a move.

**The forked loop stays, and stays off.** In the table of rates it has the lower p99 in five pairs of six, by 3 to 38%, for a tenth to a quarter more CPU. It keeps neither rate within 100 ms.
That is little for its code, which reaches into some thirty classes of the core. If a change to the loop has to work round it, these figures are no reason to keep it.

## What each miss rests on

| Miss | Profile | The limit that it is near | Second design that was tried |
|---|---|---|---|
| CPU for a message | [By thread](#a-message) | None. The kernel's 35 µs are near theirs, but user time is 50 where the goal leaves 26 | [Fewer client loops and fetches](the-data-path-measured.md#each-setting-by-itself), and the next row's |
| The protocol loop | [Flat](room-on-the-protocol-loop.md#the-profile-is-flat) | None: a prototype takes 4 to 5 µs. Cache misses are inferred, not counted | [A layout by arrival](replicating-by-the-link.md), forking, and the peers' thread. Journalling whole envelopes was only reckoned |
| Heap | [By object](allocating-less.md#what-is-left) | None | Chunks for the latest batches. Two further ones were only reckoned |
| The highest rate | [Above](#the-highest-rate) | One core for the protocol loop | [Forking](forking-the-loop.md). Loops that share nothing were only reasoned about |
| Bytes written | [By kind](written-bytes.md#the-bytes) | Two copies of a batch are 4,400 | **None for small batches.** Large ones are written once |
| Bytes for a core | [By part](big-batches.md#a-second-attempt). Now the protocol loop has 0.69 of 1.51 cores, and the compilers 0.24 | The kernel has a third | Writing once, and past the page cache |
| A handoff's CPU | [By part](an-outage-among-many-partitions.md#a-handoffs-cpu), on busy cores | **None is known** | One queue of handoffs, which halved the move's time and not its CPU |
| A wide commit | [By part](commits-in-the-partition.md#a-commit-of-1200-partitions) | One replicated entry for each offset | **None** |
| The pause | [Of an earlier build](an-outage-among-many-partitions.md#resets) | The pause itself is 2 s | Resets in slices, and a window of elections |

**Not measured:** an idle node's memory, 0.8.0's handoff at 100,000 partitions, and Kafka on a rationed disk, where it can at best take the whole ration.

**Wrong guess.** That a drain ends when `status` stops calling the node draining. By that measure 0.8.0 took 14 s and this build 10, as it leaves out the loans of the node's seats.

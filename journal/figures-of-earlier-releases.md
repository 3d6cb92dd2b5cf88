# Figures of earlier releases

Runs on one machine, which [the current figures](../docs/performance.md) have replaced.

## A message at feature level 7

Commit b2ac008a took turns with 1e013a32, of feature level 5, under the same load. Heaps were 2 GB, and every run passed the bench's checks.

| `share` | Baton | 1e013a32 | Baton | Kafka | Required |
|---|---|---|---|---|---|
| Messages a second | 75,000 | 75,000 | 50,000 | 50,000 | |
| Server CPU for a message, µs | 86, 89, 80 | 96, 79, 81 | 88 | 344 | Two thirds of 1e013a32's |
| Heap allocated for a message, KB | 5.2, 5.2, 5.0 | 6.1, 6.2, 6.1 | 5.4 | 50 | 3 |
| Acknowledgement p99, ms | 32, 39, 27 | 40, 47, 53 | 23 | 265 | 20 |
| Delivery p99, ms | 40, 47, 33 | 45, 51, 68 | 26 | 265 | 30 |
| The load's own send delay, p99, ms | 3, 4, 3 | 8, 12, 14 | 2 | 4 | |
| The busiest thread, % of a core | 74, 76, 68 | 73, 68, 66 | 49 | 45 | 40 |

**At 75,000 every required figure is missed.** The builds' CPU differs less than their runs do, and their p99s by about as much as the load's own delay.
The busiest thread is the one that replicates. Waits include the producers' linger of 5 ms.

## Moves under storms

Commit fecd97ab, trained, moves 6 nodes to 9. Nodes and load share an otherwise idle 32-core AMD EPYC virtual machine.

| Options | Worst wait, s | Required | Verdict | Client errors | Stolen CPU, s |
|---|---|---|---|---|---|
| `--scale 0.4`: 9,600 partitions, 40,000 messages a second | 8.8, 3.8, 3.2 | 3 | Missed | 247, 233, 232 | 41, 3, 0 |
| `--scale 0.1 --rate 60000` | 3.2 | 0.99, as 1e013a32 | Missed | 60 | 21 |
| `--scale 0.1 --rate 150000` | 106 | 3 | Missed | 2,732 | 1 |

Every partition moved, with no violation or rebalance. At 150,000 the load itself sent up to 63 s late, and the job ran out of time.
1e013a32 was not run beside these. [The journal](overload.md#six-runs-under-storms) has each slowest write.

```sh
export WARM_SECONDS=100 LIMIT_SECONDS=130 DRAIN_SECONDS=30 OLD_NODES=6 NEW_NODES=9 BACKLOG_MB=250
HEAP=1g scripts/measure stress --scale 0.4
HEAP=2g scripts/measure stress --scale 0.1 --rate 60000   # Or 150000.
```

## Feature level 5

Commit e6fde56c took turns with dee16b6c, which lacks [its fixes](../CHANGELOG.md#010-levels-3-to-5). Every run passed
the bench's checks, with no client error or rebalance. The later sections are of builds without those fixes.

| What | e6fde56c | dee16b6c |
|---|---|---|
| `share`: server CPU for a message, µs | 93, 80, 78 | 90, 84, 67 |
| Of that, the thread that replicates | 31, 26, 26 | 25, 25, 20 |
| `share`: heap allocated for a message, KB | 6.6, 6.4, 6.4 | 4.4, 4.3, 4.2 |
| `share`: acknowledgement p99, ms | 78, 31, 25 | 44, 82, 26 |
| `depot`: server CPU for a message, µs | 157, 139, 143 | 146, 142, 146 |
| `depot`: acknowledgement p99, ms | 25, 21, 22 | 22, 20, 23 |
| `depot`: worst wait, ms | 66, 88, 92 | 55, 84, 85 |
| `depot` moved from 3 nodes to 5: released after, s | 13.1, 13.2, 12.7 | 12.5, 12.4, 12.5 |
| Worst wait in that move, ms | 359, 295, 116 | 154, 160, 163 |
| Cores that the machine's host took during it | 1.8, 2.4, 0.2 | 1.0, 0.5, 0.9 |

The fixes allocate half as much again for a message, and a move takes up to 0.8 s longer. CPU differs less between the
builds than between runs, and [over all sets of runs](cost-of-correctness.md) it is up to a tenth higher. The
waits follow what the host took: in another set it took 8 and 12 cores, and two moves of e6fde56c waited 2.5 and 2.4 s.

The machine is an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB, with everything on loopback and one
disk. Both builds were trained and had heaps of 2 GB.

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=10   # And BATON, for the other build's servers.
scripts/measure share --warm-up 25s
scripts/measure move --load depot --warm-up 20s
scripts/measure control --load depot --warm-up 25s
```

## One machine

| What | Baton 151c33fc | Kafka |
|---|---|---|
| `share`: server CPU for a message, µs | 79, 75, 71 | 342 |
| `share`: acknowledgement p99, ms | 23, 30, 28 | 91 |
| `share`: delivery p99, ms | 27, 33, 31 | 91 |
| `share`: heap allocated for a message, KB | 4.2, 4.2, 4.2 | 51.5 |
| `share`: longest pause, ms | 8.5, 14, 7.6 | 20 |
| `share`: the load's own CPU for a message, µs | 54, 50, 50 | 65 |
| One-record requests a second, and acknowledgement p99 | 160,000: 49 ms. 180,000: 2.7 s | |
| `depot`: server CPU for a message, µs | 129, 134, 123 | 676 |
| `depot`: acknowledgement p99, ms | 22, 22, 21 | 60 |
| `depot` with TLS, SCRAM and ACLs: CPU, µs | 156 | |
| `depot` moved at 400 handoffs a second, untrained: worst wait, ms | 631, 666, 696 | |
| Three times the peak rate, over 9,000 connections: share of the peak carried | 117% | |
| Another topic's worst wait meanwhile, ms | 142 | |
| A commit: CPU, µs | 53 | |
| Big batches, MB a second for a core | 76, 74, 56 | 75, 75 |
| A lone message: acknowledgement p50 and p99, ms | 2.2, 7.7 | |
| An idle node, resident, MB | 190 | |
| An idle connection, resident, KB | 2.7 | |

[The journal](the-data-path-measured.md#against-the-goals) sets these against their goals, of which half were missed.
The one thread that replicates is 55 to 63% busy in `share`, and sets a node's highest rate. The waits include the producers' linger
of 5 ms. Kafka ran `share` at 50,000 a second, not 75,000, and its run of `depot` lost 2.2 cores to the machine's host.

Three machines of that kind were used, and they can differ by a fifth, so compare only within a row. Baton was
trained, with heaps of 2 GB. [Experiments](../docs/testing.md#experiments) describes the jobs and Kafka's settings.

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=10
scripts/measure share --warm-up 25s                  # Kafka: --rate 50000
scripts/measure control --load depot --warm-up 25s   # Also with SECURE=1.
SECONDS_TIMED=8 RATES=160000 scripts/measure rate --warm-up 22s
MOVE_OPTIONS="--handoffs-per-second 400" scripts/measure move --load depot --warm-up 20s
scripts/measure batches --warm-up 20s
scripts/measure overload
SERVER_CORES=0-9 CLIENT_CORES=10-15 scripts/measure commit --warm-up 20s
SERVER_CORES=0-5 CLIENT_CORES=6-9 scripts/measure lone
SERVER_CORES=10-15 scripts/measure idle
```

Add `--on kafka` for Kafka. Upgrades, failures and Kafka's move on one machine were
[measured on the first release](figures-of-the-first-release.md).

## A move on a busy host

On an earlier build, the move of `depot` waited 2.5 s when the machine lost 8 of its 32 cores to its host.

## A message at feature level 8

Commit 156e9513 took turns with 0.5.0 under the same load. The runs at 50,000, and those of the next table, are of b2ac008a, which has no transactions. Heaps were 2 GB, and every run passed the bench's checks.

| `share` | Baton | 0.5.0 | Baton | Kafka | Required |
|---|---|---|---|---|---|
| Messages a second | 75,000 | 75,000 | 50,000 | 50,000 | |
| Cores that the host took | 7.7, 0.7, 1.5 | 8.6, 6.9, 7.8 | | | |
| Server CPU for a message, µs | 76, 88, 89 | 46, 70, 67 | 88 | 344 | Two thirds of 1e013a32's 79 to 96 |
| Heap allocated for a message, KB | 6.2, 5.5, 5.6 | 8.4, 5.3, 5.1 | 5.4 | 50 | 3 |
| Acknowledgement p99, ms | 320, 30, 35 | 22,348, 302, 218 | 23 | 265 | 20 |
| Delivery p99, ms | 409, 34, 42 | 22,364, 367, 278 | 26 | 265 | 30 |
| The load's own send delay, p99, ms | 71, 4, 5 | 91, 45, 56 | 2 | 4 | |
| The busiest thread, % of a core | 59, 70, 72 | 33, 62, 60 | 49 | 45 | 40 |

**At 75,000 every required figure is missed.** Only two runs had a quiet host. In the others messages shared requests and cost less, so [these runs do not show](transactional-clients.md#what-plain-messages-pay) which build is cheaper.
The busiest thread is the one that replicates. Waits include the producers' linger of 5 ms.

| One run each | Result | Required |
|---|---|---|
| One-record requests a second, and acknowledgement p99 | 160,000: 980 ms. 200,000: 1.7 s | 240,000 at 100 ms. Missed |
| `depot` moved from 3 nodes to 5 | Worst wait 116 ms. Cut over after 12 s, released after 17 s | 169 ms. Met |
| `depot` adopted from Kafka, given back and adopted again | Worst waits 4.8, 1.6 and 1.2 s, with no error or rebalance | 3 s. [Missed](adopting-clients.md) |
| A lone message: acknowledgement p50 and p99, ms | 2.7 and 9.1. On 1e013a32, 2.6 and 6.5 | Within a tenth. Met only by the p50 |

## A message before the new flow control

Commit 3256b35a took turns with 1e013a32 under the same load. The runs at 50,000 and the move are of the earlier b2ac008a. Heaps were 2 GB, and every run passed the bench's checks.

| `share` | Baton | 1e013a32 | Baton | Kafka | Required |
|---|---|---|---|---|---|
| Messages a second | 75,000 | 75,000 | 50,000 | 50,000 | |
| Cores that the host took | 0, 0, 0 | 2.8, 0, 0 | | | |
| Server CPU for a message, µs | 83, 89, 63 | 107, 90, 87 | 88 | 344 | Two thirds of 1e013a32's |
| The load's own CPU, µs | 56, 59, 43 | 62, 59, 55 | | | |
| Heap allocated for a message, KB | 5.5, 5.5, 5.2 | 6.3, 6.3, 6.2 | 5.4 | 50 | 3 |
| Acknowledgement p99, ms | 35, 35, 21 | 108, 32, 36 | 23 | 265 | 20 |
| Delivery p99, ms | 40, 38, 24 | 125, 38, 40 | 26 | 265 | 30 |
| The load's own send delay, p99, ms | 6, 9, 3 | 18, 5, 8 | 2 | 4 | |
| The busiest thread, % of a core | 65, 68, 46 | 85, 78, 76 | 49 | 45 | 40 |

**At 75,000 every required figure is missed**, but for delivery in one run. The host was faster in that run, as the load's own CPU shows.
Relative to that, [a message is about 4% cheaper](fewer-cold-objects.md#figures) than on 1e013a32, and the thread that replicates, which is the busiest, about 15%. Waits include the producers' linger of 5 ms.

| One run each | Result | Required |
|---|---|---|
| One-record requests a second, and acknowledgement p99 | 160,000: 3.9 s. On b2ac008a and another machine, 980 ms | 240,000 at 100 ms. Missed |
| `depot` moved from 3 nodes to 5 | Worst wait 116 ms. Cut over after 12 s, released after 17 s | 169 ms. Met |
| `depot` adopted from Kafka, given back and adopted again | Worst waits 4.8, 1.6 and 1.2 s, with no error or rebalance | 3 s. [Missed](adopting-clients.md) |
| A lone message: acknowledgement p50 and p99, ms | 3.0 and 11. On 1e013a32 and another machine, 2.6 and 6.5 | Within a tenth. Missed |
| Batches of 1 MB: MB a second for a core | 44. On another machine, [an earlier build 72 to 74 and Kafka 83 to 87](big-batches.md#a-second-attempt) | 1.5 times Kafka. Missed |

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=12   # And BATON, for another build's servers.
scripts/measure share --warm-up 20s
scripts/measure share --rate 50000                             # For Kafka: --on kafka share
SECONDS_TIMED=10 RATES=160000 scripts/measure rate --warm-up 20s
scripts/measure move --load depot --warm-up 20s
scripts/measure adopt --load depot --warm-up 45s               # With no cores set.
SECONDS_TIMED=10 scripts/measure lone                          # Or batches.
```

The build of these runs, and of the next section, let a checkpoint wait for the store. That saved about 3 µs a message, and has been taken back.

## Storms before the new flow control

Six nodes move to nine, with commit 2393f0c2, but 83e1ce62 in the last row. Nodes and load share all cores.

| Options | Worst wait, s | Required | Released after, s | Client errors | Stolen CPU, s |
|---|---|---|---|---|---|
| `--scale 0.4`: 9,600 partitions, 40,000 messages a second | 2.8, 2.5, 2.7 | 3 | 53, 57, 47 | 231, 234, 233 | 6, 1, 0 |
| `--scale 0.1 --rate 60000` | 2.0 | 0.99, as 1e013a32 | 42 | 64 | 0 |
| The same as `stress-kill` | 19.6 | 3 | 47 | 92 | 1 |
| `--scale 0.1 --rate 150000` | At least 114 | 3 | Not in 130 | 199 | 3 |

**Only the first is met**, and a storm there uses all cores. At 150,000 [the one disk cannot keep up](overload.md#what-one-machine-is-short-of), and the run was not checked to its end.
With kills, commit e295d360 waited 34.6, 6.4 and 18.1 s, and with no move (`stress-kill-control`) 2.5, 2.0 and 2.3 s. [The cause is not known](bugs/kills-in-a-move-stall-writes.md). No run had a violation or a rebalance, and all errors of the first three rows were failed commits.
1e013a32 was not run beside these. At 60,000 [it has also waited 38 s](overload.md#no-regression-at-60000-a-second).

```sh
export WARM_SECONDS=100 LIMIT_SECONDS=130 DRAIN_SECONDS=30 OLD_NODES=6 NEW_NODES=9 BACKLOG_MB=250
HEAP=1g scripts/measure stress --scale 0.4
HEAP=2g scripts/measure stress --scale 0.1 --rate 60000   # Or 150000.
```

TLS, commits, big batches, overload and idle memory were [measured on earlier releases](figures-of-earlier-releases.md#one-machine),
and upgrades, failures and Kafka's move [on the first](figures-of-the-first-release.md).

## On too few cores

Four nodes move to five, and share 10 cores of a busy Intel Xeon virtual machine with the load. Their speed varied from run to run. With no move they carry 60,000 messages a second within 3 s.
**Moves with kills miss the 3 s, and others can.** No run had a violation, a rebalance or a failed send.

| `scripts/measure` | Worst wait, s | With no move |
|---|---|---|
| `stress --scale 0.03 --rate 36000`, and 54000, while the host was faster | 1.9, and 1.6 | 2.6 at 60,000 |
| At 90,000 for 30 s, and then 24,000. The move waited, and ended by itself | 12.2, and 3.2 afterwards | |
| `stress-kill --scale 0.03 --rate 24000` | 5.0, 5.0 | 2.3 |
| `stress-fan-in`, three nodes to five with heaps of 2 GB | 1.4 | |
| `stress-counts --scale 0.03 --producers 40000 --producer-partitions 1 --rate 5000`, four nodes to four | 8.6 | 7.4 |
| `adopt --load depot --scale 0.2`, three brokers to five nodes | 1.5. Earlier builds: 3.5, 3.0, 1.6 | |
| `upgrade --load depot --scale 0.2`, of three nodes | 0.1 | |

Set `SERVER_CORES` and `CLIENT_CORES` to the same ten, and `OLD_NODES=4 HEAP=1g BACKLOG_MB=250`. [The journal](stalls-on-ten-cores.md) has every run with its build, and the causes.
[On seven cores](stalls-on-seven-cores.md), earlier builds missed the 3 s in every move.

## Details that the manual leaves out

These are as of 0.11.0.

### Compaction and transactions

| 1,500 MB, of which 37% stay, on three nodes | Baton | Kafka |
|---|---|---|
| MB a second for a core | 66, 68, 60 | 138, 139, 133 |
| Seconds, beside 15,000 messages a second | 20, 20, 27 | 5.2, 5.0, 4.7 |
| Their acknowledgement p99, ms | 20, 21, 20 | 47, 42, 57 |
| The same with no compaction | 16, 22, 17 | 39, 41, 43 |

| One producer's transactions a second | Baton, Java 4.4 | Kafka with fsync | Baton, Java 2.8 | Kafka with fsync |
|---|---|---|---|---|
| A record in 1 partition | 283, 277, 326 | 12, 14, 15 | 272, 214, 256 | 15, 17, 16 |
| In 3 partitions | 207, 192, 220 | 8, 9, 9 | 121, 121, 117 | 12, 12, 12 |
| In 1, and an offset | 246, 163, 231 | 4, 4, 4 | 155, 115, 131 | 4, 4, 5 |
| In 3, and an offset | 123, 145, 140 | 3, 4, 4 | 90, 90, 81 | 4, 4, 4 |

This is `SECONDS_TIMED=8 scripts/measure [--on kafka-fsync] transactions`, which times each shape for 2 s. The transactions run back to back, so Kafka's default
back-offs cause much of the gap. With those at 1 ms, it was [3.4 to 7.5 times](transaction-coordinator.md#speed) on a busy machine.
The figures are those of 0.7.0. Java 4.4 is now [5 to 23% slower](bugs/refused-batch-fences-other-transaction.md).

# Stalls on seven cores

These are the first real runs with [the limit on waits](bugs/move-never-yields.md). **Every move under a storm missed the 3 s.** No move had a violation, a rebalance or a failed send.

Nodes and load shared 7 cores of a 32-core virtual machine, whose other cores and one disk had other work. Builds were trained, and heaps 1 GB, or 2 for `fan-in`.
Three nodes moved to five, unless a row says otherwise. Each row is one run, in order. A star marks a run that shared its cores with a build or a simulation.

| Commit b212ca2d | Worst wait, s | Released after, s | Elections | Stolen CPU, s |
|---|--:|--:|--:|--:|
| `stress --scale 0.1 --rate 10000`, 6 nodes to 9 | 5.8 | 73 | 0 | 2 |
| The same as `stress-kill` * | 10.4 | 131 | 377 | 1 |
| `stress-fan-in` | 8.2 | 11 | 0 | 0 |
| `stress-control --scale 0.03 --rate 40000` | 1.1 | | 0 | 0 |
| `adopt --load depot`, which needs ten cores. It was stopped at 883 partitions | 22, and 2.7 before any cut | | | 1 |
| `fan-in` with a storm and no move * | 1.6 | | 0 | 1 |
| `stress-fan-in` with `--max-wait 375ms` | 7.5 | 12 | 0 | 2 |
| `stress-counts --scale 0.03 --producers 40000 --producer-partitions 1 --rate 5000`, 4 nodes to 4 * | 12.6 | 58 | 0 | 1 |
| `stress-fan-in` * | 23.5 | 10 | 0 | 0 |
| `stress --scale 0.03 --rate 36000` * | 3.8 | 188 | 0 | 16 |
| `stress-fan-in`, with two of the cores for the load * | 11.0 | 18 | 0 | 6 |
| `stress-control --scale 0.03 --rate 70000` * | 8.4 | | 0 | 4 |
| `stress --scale 0.03 --rate 24000` * | 4.3 | 65 | 0 | 0 |
| `adopt --load depot --scale 0.2` * | 4.9 | 85 | | 0 |

| With the changes of 2ca51947, and warm-ups of 20 or 30 s | Worst wait, s | Released after, s | Elections | Stolen CPU, s |
|---|--:|--:|--:|--:|
| `stress --scale 0.03 --rate 24000` | 6.3 | 118 | 0 | 250 |
| `adopt --load depot --scale 0.2` * | 4.6 | 99 | | Over 90 |
| `stress` as above, with `--surge-at 0s --surge-for 40s --surge-factor 2.5`. The gate closed and opened by itself | 6.1 | 118 | 0 | Over 85 |
| `stress-kill --scale 0.03 --rate 13000`, 4 nodes to 5 | 9.3 | 49 | 411 | 10 |

The limit lies between 40,000 and 70,000 a second. By the first, 24,000, 36,000 and 60,000 stand for 60%, 90% and 150%.

## Where the waits come from

Each thread's CPU, and its wait for a core, were sampled every 4 s.

**`stress`: the storm meets the compilers.** At 24,000 a second the sources' loops used 2.4 cores before the move. In the storm they got 1.3, and waited for 1.6.
The optimizing compilers of both clusters took 1.5, and the targets' loops 0.9. The gate closed within seconds, but it stops neither of those.
A storm after the last cut-over of the starred run cost 1.6 s. Outside its storms, waits stayed under 2 s. With 15 nodes they reached 3.7 s, and no core was idle.
Nothing was changed for this. No test shows it, as the simulator's nodes share no cores and compile nothing.

**`stress-fan-in`: the load.** One topic cannot be split among processes, so one thread serves up to 16,000 connections. In two runs `ss` showed unread bytes on 7,000 and 7,900 of the
load's sockets, and on at most 600 of the nodes'. In another, a producer took 2.6 s to connect to a target on which no write waited over 150 ms.
The send delay hid that, since timers run after every 1,024 sockets. The bench now counts that time as `behindMs`. The job needs a load with several threads, which was not built.
It gave a report each time, so the run without one is still unexplained.

**Adoption** has its worst waits as the second wave begins, when the new nodes' compilers take 1.7 cores and none is idle. That suggests the same cause, and does not prove it for the 4.8 s on 32 cores.

**`stress-kill`** had its three longest waits at the three storms. In its second run the load was behind for 27 s. The stock consumer's wait of 9.3 s there was not traced, and that build had
[a bug](bugs/hinted-rack-stalls-java-consumer.md) that stalls it. The 19.6 s did not recur, and stays untraced.

**Elections.** No timed run without a kill had one, even at 70,000 a second. While the 15 nodes' load started, some fell silent and lost their leaders.
Peers are patient only once most have said that they are full. `YieldingStoriesTest.theFirstStallOfAnOverloadElectsNobody` shows that, and is expected to fail.
More patience would delay every true failover, and was not tried.

**Wrong guesses.** That the limit on waits misses the port's queue: it counts it. That it is too lax for `fan-in`: 375 ms changed little.

## Upgrades

| `upgrade --load depot`, three nodes | Worst write, s | Worst delivery, s |
|---|--:|---|
| The second build, at `--scale 0.2` | 0.3 | Never: groups did not reach the end of 13 partitions |
| The second build, at 0.1 * | 0.4 | 37, and the run was not checked to its end |
| b212ca2d at 0.1, at the same time * | 0.4 | 0.7 |

Java consumers logged "invalid full fetch response" again and again. That is the sign of [a rack in a leader hint](bugs/hinted-rack-stalls-java-consumer.md), which
2b24e314 has since removed. The job was not run on that commit.

## 40,000 producers

All reconnected twice, once in mid-move. No node refused a connection, no listen queue overflowed, and none of 399,143 batches that were in flight was stored twice.
Their retries took 12.6 s to clear in mid-move, and 11.4 s after the release.

The [refusals at 14,000](oldest-first.md#retries-that-lost-their-place) fit [the documented limit](../docs/limits.md#connections): these machines allow 20,000 open files,
which leaves 16,000 connections, and an address with many gets seven eighths of those.

## Two seeds, on commit 2c0f6112

Both failed again there, and both checks were wrong.

| Seed | What happened | It passes with only |
|---|---|---|
| 427400 | Node 7 was a stand-in on a lent seat, and never had the garbled batch | The `ReleasedHistoryIsRight` of b6a70e14 |
| 419289 | A drain of node 2 committed 3 ms before the faults ended, and reached the other cluster 20 ms later. The check of duties came in between, and undrained nothing | A wait until every node has the catalog, which `Recovery.demandHealth` now has, as other runs did |

## Scheduled messages that were read early

The bench fixed its allowance for the nodes' clocks before a run. It now reads them every minute and at the end, and drops its early reads only if the drift that it has proved
explains the worst of them (`AdminFindingsTest`). The widest range of any reading was not used, as a late answer from an overloaded node would excuse anything.
At first one clock's drift was enough, though one wrong clock must make no message early. Now two must show it (`NodeClocksTest`).

No message was early in the runs above, which had one clock. That fits drift as the cause of the 92 in [the large run](../docs/performance.md#northwind), but only a repeat can show it.

## `stress-kill` on 32 quiet cores

Six nodes moved to nine at `--scale 0.1 --rate 60000`, with heaps of 2 GB and `LIMIT_SECONDS=130`. The commits took turns, each with its own load. No run had a violation.

| Commit | Worst wait, s | Released after, s |
|---|---|---|
| 7a67c960 | 16.2, 8.8, 19.1 | 62, 56, 59 |
| 659b7cb5 | 19.7, 4.5, 14.2 | Not in 130, 78, 106 |

So the long wait repeats, and the limit on waits did not end it. In five of these runs the slowest write waited at sources.

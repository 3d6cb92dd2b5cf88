# A tenth of Northwind on real machines

**Question.** On one machine of 32 cores, six nodes moving to nine at 150,000 messages a second wait 106 s. There the load and the fifteen nodes
together use every core, and packets cost no network. So that run cannot say whether a node with cores of its own carries its 25,000 a second
from many senders, or what gives way first: the protocol loop, the client loops, the disk or the packets. The answer orders the work on speed.

The smallest cluster that shows it has one machine for each node, as the limit in packets is a machine's: six of 5 cores, nine of 4, and 40 load hosts of 2.

## At 0.4.0

One run each, with a storm before the move and one in it, at 40 handoffs a second and 75 s of retention. Neither had a violation, a failed send or a rebalance.
The machines' hosts took 1 to 41% of their CPU.

| Run | Acknowledgement p50 | Longest in a quiet second | A storm alone | A storm in the move | Worst wait |
|---|--:|--:|--:|--:|--:|
| 90,000 a second, six nodes to nine | 38 ms | 0.2 to 0.4 s | 1.4 s | 2.2 s | **10.4 s** |
| 150,000, nine to six, stopped with 87% moved | 52 ms | 0.2 to 1.7 s | 3.06 s, on the node that lost 41% | 1.6 s | 3.06 s |

- **The network gives way first.** At 15,000 to 17,000 led a second a node has 39,000 packets in and 36,000 out, and TCP's round trips are 13 to 53 ms against a minimum of 1 to 3.
  The tunnel takes 1.5 cores, the protocol loop 0.6 to 0.7, and the client loops 0.5. So such nodes have no cores for more threads.
- **The 10.4 s began in the second of `move start`, so we first blamed the move.** But three nodes' waits for their disks had tripled six seconds earlier, when the first segments expired.
  On a node that was profiled, most samples of the store's threads were in `unlink`, which held the store's lock. So the writer fell behind, and acknowledgements were withheld. Segments are now deleted outside the lock (`SegmentThreadsTest`).
- The verdicts made it worse. With two places for slow nodes and three nodes behind, 1002 and 1006 replaced each other twice in five seconds, and each time clients were sent to the other. A node that is still accused now keeps its place (`SlowNodesTest`).
- `baton train` failed on one machine of 15, whose outgoing connections use ports from 16,384. Its realm now listens below those.

## With fewer packets

**Question.** Fetch answers and links' envelopes are now spaced by the network's queues, which one machine does not have. Do six nodes now carry
150,000 a second, and move them to nine under storms? And what do a kill and an upgrade by zones cost at that rate? The cluster is the same.

They carry it. One run of 594 s acknowledged 98.8 million messages, with no violation, failed send or rebalance. The hosts took 1 to 6% of the CPU this time,
so not all of the gain is Baton's. A message took 0.24 fetches. A source had 41,000 to 57,000 packets each way, and its protocol loop was 70 to 80% busy.

| Step, at 150,000 a second | Worst wait |
|---|--:|
| Six nodes, undisturbed | 1.6 s |
| Two storms on the six | **3.3 s** and 2.2 s |
| The move to nine, with a storm | 2.0 s, and 1.0 s outside the storm |
| An upgrade by zones. Our time limit ended it after two of the three | **3.3 s** |
| A kill, with the third zone drained, so that five nodes led everything | **3.5 s** |

- The median acknowledgement took 87 ms, so the network's queues are never empty. A source has no room for the 2,500 connections of a storm, whose every round trip waits in them.
- The six handed leaders to each other throughout, as each in turn found itself overloaded. With all of them at the same limit, that gains nothing.
- A zone's upgrade took 85 s. Its worst second came as the zone restarted, while six nodes had all the leaders and the lent seats too.
- The gate on clients refused the first `move start`. It took the light clients for a Java before 4.0.

## Before the full size

**Question.** Do equally loaded nodes now keep their leaders? A move back, a slow node and a whole upgrade have not run at this rate: does any of them fail in a way that would waste a run of 250 machines?
The cluster is the same, with one more host for stock clients.

One run of 105daf87 acknowledged 185 million messages in 1,170 s, with no violation, failed send or rebalance. That build lacked the change to the leaders, by our mistake, so the first question stayed open.

| Step, at 150,000 a second | Worst write | Worst delivery |
|---|--:|--:|
| The first 35 s, with a storm | 1.8 s | 2.8 s |
| A held move, with a storm | 2.2 s | **3.5 s** |
| Half of the way back | 1.4 s | 1.4 s |
| Forward again, with one disk at 20 operations a second; the release; `retire` | 1.1 s | 1.2 s |
| An upgrade by zones, which was in its third zone after 400 s | **4.3 s** | **5.0 s** |

- A server that does nothing had a p99 of 69 ms on the same six machines, at the same rate.
- **A hold is no relief for the source.** As a mere standby, its protocol loop stayed 60 to 69% busy. With both clusters nearly full, handoffs fell to 5 a second of the 40 allowed.
- An upgrade by zones leaves six nodes of 4 cores with all the load, and they reached 55,000 packets a second. Its worst waits came at the end of each drain.
- The release was refused, as disks that were 60% full counted as filling up. Their file system reserves most of its blocks, which a disk's size now leaves out.

## After the changes to elections

**Question.** An upgrade by zones has never finished at this rate, and waited 5 s. Drained and slow nodes [no longer win elections](one-weak-node.md), and equally loaded ones should keep their leaders.
Do a move and a whole upgrade now stay within 3 s, and if not, where do the seconds go? One machine has neither the cores nor the network's queues. The targets have 5 cores this time.

One run of 2c0f6112 acknowledged 116 million messages, with no violation, failed send or rebalance.

| Step, at 150,000 a second | Worst write | Worst delivery |
|---|--:|--:|
| The first 40 s, with a storm | **3.5 s** | **4.3 s** |
| The first 35 s of a move, with a storm | **5.7 s** | **6.6 s** |
| Back for 30 s | 1.8 s | 2.6 s |
| Forward again, the release and `retire` | 0.8 s | 1.0 s |
| An upgrade by zones, which took 300 s | 1.5 s | 1.9 s |

- The sources are at their limit before the move: their protocol loops were 70 to 86% busy, and two lost up to 30 and 40% of their CPU to their hosts. The longest waits were on those two.
- **The copy took the network that the handoffs needed.** It [now yields](background-pace.md#the-minimum-was-too-much-for-a-full-network).
- The longest deliveries spent 2 to 4.7 s in their consumers' synchronous commits, each of which waits for the slowest of several leaders.

## Before 0.4.0

The source nodes had 8 cores, and none was trained. Six nodes move to nine, with 2,400 partitions, 4,000 producers and 810 groups on eight more hosts. Baton is commit
2c0b420a, with a first form of 4bd58778. No run lost, repeated or reordered a message, or had a rebalance. No planned step
had a client error.

```sh
baton fleet load plan ... --load northwind --scale 0.1 --rate 90000 --dormant-groups 0 --assign-percent 0 \
  --topic-config retention.ms=60000 --clock-skew 100ms --warm-up 25s --storm-file storm
baton move start --from old --to new --handoffs-per-second 40
```

| At 90,000 messages a second | Goal | Three sets of machines | Verdict |
|---|--:|---|---|
| No event | 0.5 | 0.51, 2.3\*, 0.30\* | Missed |
| A move | 1 | 1.8, 2.3\*, 0.88\* | Missed |
| A move back | 1 | 1.2, 1.4\*, 0.54\* | Missed |
| A rolling upgrade, one node at a time | 1 | 2.1, 1.2, 6.1 | Missed |
| A retry storm in mid-move | 1.5 | 1.1\*, 1.3, 1.8\* | Missed once |
| A source node is killed in mid-move | 2 | 0.92\*, 0.67, 0.85\* | Met |
| A target node runs for 10 ms in every 200, in mid-move | 3 | 2.2\*, 3.5, 2.4\* | Missed once |
| A move at 150,000 a second, on two sets | 3 | 5.2, 10 | Missed |

The slowed node cost 21 to 69 asynchronous commits, and the worse run at 150,000 had 50 client errors, which breaks the
promise for planned moves. The longest waits are mostly those of single connections whose packets were dropped and sent
again. At 150,000 the replicating thread is also 70 to 85% busy, so a node has no room for a slow neighbour's leaders.

In [single, unchecked runs](northwind.md#slow-disks-and-links-in-tenth), a slow disk cost 1.5 s, a delayed link 3.4 s, and a choked link 7.9 s or more.

## Figures of 0.7.0

Six nodes move to nine, all of 5 cores, at `--scale 0.1` with 900 groups, from 40 hosts of 2 cores. Each source leads the reference user's share of
25,000 messages a second. The move is limited to 40 handoffs a second. Baton is commit 2c0f6112, whose copies did not yet yield to congestion, with heaps of 3 GiB.

| At 150,000 messages a second | Worst write | Worst delivery |
|---|--:|--:|
| A retry storm before the move | **3.5** | **4.3** |
| A move, with a retry storm | **5.7** | **6.6** |
| Back for 30 s | 1.8 | 2.6 |
| Forward again, the release and `retire` | 0.8 | 1.0 |
| An upgrade by zones, in 300 s | 1.5 | 1.9 |

None of 116 million messages was lost, repeated or reordered, and no group rebalanced. 193 commits failed after the warm-up.

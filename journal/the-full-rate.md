# Northwind at its full rate

**Question.** [A tenth](tenth-on-real-machines.md) carries Northwind's load for each node. But [at the full size](northwind.md) a third of that was once too much, and nobody knows whether the machines' network has a limit as a whole.
Do 60 nodes carry 1.5 million messages a second, and move them to 90 within 3 s? What grows with the realm and not with a node's share: the controllers' rounds, 33 group shards, each node's peers?

No smaller cluster has those counts. It takes one machine of 5 cores for each node, and 100 load hosts of 4, which keeps each under half of a machine's packets.

**Answer.** No. The last two sections have the figures. The three runs took 570 core-hours.

## The machines

A server that does nothing ran on 60 machines at once for 20 s, with 25,000 requests and 7,500 fetches a second each, and replication's bytes to four peers.

| Servers, and senders | p50 | p99 | Longest, at the median sender |
|---|--:|--:|--:|
| 6 and 40 | 11 ms | 69 ms | 122 ms |
| 60 and 100 | 24 ms | 1.7 s | 3.8 s |

Only 7 of the 60 streams to peers finished. That proves little, as that program's sender stops reading once it is behind. Six of the 60 machines lost over a fifth of their CPU.
They were not replaced, and other machines were the starved ones a few minutes later. So a large realm always has a few nodes whose networks stall, and the question is what Baton then does.

## What Baton did

- **On 60 nodes it emptied eleven**, as their networks were slow. Their heirs led up to 629 partitions for 400, and many nodes took in 90 to 110 MB/s for 61.
- **120 nodes carried the rate, with a worst wait of about 1 s at the median host, until the move had run for 15 s.** Then some 260 verdicts on links came and went in five minutes, most after 5 s.
  Most nodes had a third of their CPU idle, and round trips of 20 ms to clients. A typical long wait was 15 to 40 s behind earlier batches, each of which was refused several times.
  Each such verdict made every node of the realm refuse a request of every client, so that it would look for new leaders. That is a retry storm of Baton's own, about once a second.
- **The move stood still for 45 s, and again later, for clients that were not stranded.** Most were the bench's admin clients. It went on with `--accept clients`. [The rule](stranded-clients.md) has changed.
- **`move start`, `move back` and `retire` timed out in five tries of ten.** A node gave a request 10 s, and one that succeeded took 11.9 s at the command line. Such requests now get 45 s.
  The list of clients [took dozens of rounds](one-weak-node.md), and each waited for the slowest node.
- **At 600,000 the last 350 partitions took 100 s**, where the rest had moved at 250 a second. They [waited for overloaded targets](one-weak-node.md).
- **A zone's drain did not end.** Whenever a node of another zone stalled, the draining nodes [won its elections](one-weak-node.md).
- At 600,000 the first minute was the worst before the faults, with no event in it. Seven nodes were found slow in it or in the warm-up.

## Our own mistakes

- The two clusters of the second run shared their machines, so a move added to each machine's load instead of relieving it. With separate machines it would pass 256, above which this network delays first packets.
- The run at 600,000 idled for over a minute, as our script did not notice that `move start` had failed. Its faults came only when 95% had moved.
- The bench took `DUPLICATE_SEQUENCE_NUMBER` for success, as Java does, and then rejected its offset. It now counts such a batch, and requires it to be read once.
  By a reading of the code, no path answers a plain batch with `NONE` and -1. But a node with no replica sent only the search's first read to the leader, and gave up unless that batch was the first copy.
  That is a likely source of the run's -1, and is fixed (`OldRetryIT`). A search that waits over 250 ms in a storm gives the same answer, and still does.

## The second run

**Question.** Since then a verdict on a link no longer makes the whole realm retry, slow and drained nodes [lose their elections](one-weak-node.md), a copy [yields to congestion](background-pace.md#the-minimum-was-too-much-for-a-full-network),
and the commands' checks take few rounds. Each loop that they break needed dozens of neighbourhoods, or a few starved machines among many, and a tenth has neither. Does a move at the full rate still collapse?
Do `move back`, `retire` and an upgrade by zones now end? And does 600,000 a second pass on 60 nodes?

The cluster is the same, but the nodes' machines have 6 cores, as two nodes share each at the full rate.

**Answer.** It still collapses, and 600,000 was worse than before. [The last section](#figures-of-the-second-run) has the figures. `move back` now starts, and `retire` ends.
The waits were not traced. Verdicts on links were again the commonest warning, and some machines lost half of their CPU. Our guess that these changes would end the collapse was wrong.
The load at the full rate ran for about ten minutes longer than planned, as our commands came late.

## Figures of the first run

This has 24,000 partitions, 40,000 producers and 9,000 groups, from 100 hosts of 4 cores. The nodes have 150 machines of 5 cores. Baton is commit 8b3d3077, with heaps of 3 GiB.
**No rate kept within 3 s.**

**Sixty nodes do not carry 1.5 million messages a second here.** Waits passed 60 s, and no move could be started. A server that does nothing had a p99 of 1.7 s on those machines.
So that rate ran on 120 nodes, which moved to 150 on the same machines.

| Worst write, and delivery | 600,000 a second, 60 nodes to 90 | 1,500,000, 120 to 150 |
|---|---|---|
| Before the move | 9.7, 9.7, with a retry storm | 7.8, 8.4 |
| A move, with a retry storm | 6.8, 6.9 | 119, 132 |
| Kills of a source and the target's controller, a power loss, and a cut of 6 s | 6.8, 31 | Not run |
| The move took | 230 s, with those faults | 266 s |
| `retire` | 1.2, 2.6 | It timed out |
| `move back` | It timed out | Not run |
| An upgrade by zones | 17, 17. It was still draining its first zone after 125 s | Not run |
| Messages acknowledged, and failed | 309 million, 0 | 644 million, 0 |
| Rebalances | 0 | 12 |
| Failed commits | 11,136 | 12,729 |

At 600,000 all 101 hosts finished their checks, with no violation. At 1,500,000 all reported, but **two did not pass**:

- One message was acknowledged with offset -1. That is probably the [documented answer to an old retry](../docs/guarantees.md), but the error code was not kept. `verify` found its partition intact.
- One host's admin client timed out, so its last check did not end. It had found no violation until then.

## Figures of the second run

This has 24,000 partitions, 40,000 producers and 9,000 groups, from 100 hosts of 4 cores. The nodes have 150 machines of 6 cores. Baton is commit f75d3bb8, with heaps of 3 GiB.
**No rate kept within 3 s.** Sixty machines [do not carry 1.5 million messages a second here](the-full-rate.md), so that rate ran on 120 nodes, which moved to 150 on the same machines.

| Worst write, and delivery | 600,000 a second, 60 nodes to 90 | 1,500,000, 120 to 150 |
|---|---|---|
| Before the move, with a retry storm | 19, 20 | 7.9, 7.7 |
| A move, with a retry storm | 14, 14 | Sends timed out, 185 |
| The handoffs took | 114 s | Half had moved after 212 s |
| Part of the way back | 1.4, 2.2 | Sends timed out, 164 |
| Kills of a source and the target's controller, a power loss, and a cut of 6 s | 31, 31 | Not run |
| `retire` | 1.9, 2.1 | Not run |
| An upgrade by zones | 31, 29. It halted in its first zone, as another node seemed down | Not run |
| Messages acknowledged, and failed | 255 million, 0 | 1,470 million, 46,898 |
| Rebalances | 0 | 58 |
| Failed commits after the warm-up | 5,218 | 68,334 |

At 600,000 all 101 hosts reported no violation. At 1,500,000 all reported, but **the run did not pass**: 954 calls of the final checks timed out,
and seven hosts read 92 scheduled messages early. The examples that we read were 1 to 26 ms early, at the run's end. Drifting clocks may be the cause, which was not shown.

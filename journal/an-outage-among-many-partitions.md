# An outage among many partitions

**Problem.** At 100,000 partitions on four nodes, a pause of 2 s held writes for 6.2 s, and a restart renewed every leg at once. With no load at all, timers that walked 75,000 replicas took half of a loop.

Cells list every run. Each had four `segments` nodes with 100,000 partitions of one record, and a librdkafka producer that writes 50 messages a second to 24 of them. They shared four cores of a machine whose load
was about twice its cores, so CPU times are two or three times those of a quiet one. A sampling profiler ran on one or two nodes, except in the last two rows of the pause.

## Walks on a timer

| Build | Four idle loops, CPU s in 10 s |
|---|--:|
| 0.9.0 | 18.7 |
| Budgets, neighbours and stale routes count changes, and the disk report fell in the 10 s | 7.5 |
| The same in another run | 2.6 |

Each walk's own part of an idle loop was: `ScheduleBudget` 21%, `Neighbours` 17%, `ProducerBudget` 12%, `GroupBudget` 9%, `StaleRoutes` 4% and `TransactionBudget` 4%. None now shows in a profile.

- **Budgets.** A replica lists itself once when it folds, and `StateSizes` recounts only those. Counting inside the fold was rejected, as it would touch every table's code and slow each batch.
- **Neighbours** counts the nodes that routes name, as routes change. **`StaleRoutes`** checks only the leads that it has not yet confirmed.
- **Still walked:** the controller's disk report every 30 s (14% before, and half of what is left), and each scrape of the metrics. Leaders review their producers each second while some node is short of room for them, and their handoffs while their disk is low.

## Resets

The guess was that votes were the cost. They were 17% of an heir's loop. The rest was the walks above, and the reset itself: each of a paused node's six resets visited 75,000 replicas in one turn, for about half a second.
It missed its heartbeats meanwhile, was taken for down again, and its peers made 7,900 handoffs to go round links that were not cut.

Replicas now take resets in slices, the most recently used first, and each takes what it has missed before it receives or sends (`LinkResets`). Raft's rules are as before, since a replica sees the same events in the same order.
The one difference is that a link which has gone down and come back is one reset, so an idle partition of a paused leader may need no election. Half of the simulator's processes take one replica a turn.

| Build | Worst write after a pause of 2 s, s | Four loops, CPU s in 14 s |
|---|--:|--:|
| 0.9.0 | 10.6 | 36.5 |
| No walks, and resets in slices, sorted at each reset | 7.2 | 32.2 |
| A list of recently used replicas in place of the sort, and a window for elections | 5.7 | 25.2 |
| With the one judge of slow nodes, and the queue of handoffs | 4.2, 5.6 | 23.9, 27.9 |
| And a rest of 40 ms between slices while every link is up | 3.2, 2.8, 3.2 | 23.8, 25.5, 24.0 |

The sort had taken 16% of the paused node's loop. In the second and third rows the node was called slow as it woke, and 10,600 partitions deposed it. So did 9,500 in the run of 5.6 s.
A node that wakes is sent a probe by every partition that it follows, and its forwarded writes queued behind them. Hence the rest, which is a fixed time as nothing answers a follower's reset.
It makes a sweep of 75,000 replicas last 12 s. **3 s is missed narrowly here**, and a quiet machine was not tried.

## Windows

Slices alone do not put busy partitions first. An election is three round trips, and each queued behind the requests of all the others: in the simulator ten busy partitions had their leaders only when all 611 had.
So a node has at most 128 elections and 128 renewals under way, and each that ends lets the most recently used begin (`Window`).

- A campaign that is refused gives its place up. Otherwise a node that alone is cut from a leader would fill the window for ever.
- One that times out keeps its place. When it gave that up, a stalled link opened the window anew every 100 ms.
- A place lasts at most 500 ms, so stalled members hold up nobody else for longer.
- A renewal asks only once its members have caught up, so a cold node's replay holds no place.

**The price.** Where a sync takes 50 ms, an heir elects about 800 idle partitions a second, however idle its loop. A partition that has never been used waits behind the others, even if a client now wants it.

With a window of 64, a node that had been killed for 8 s was whole 49 s after the command to start it, of which it took 10 s to open its links. No write waited over 2.5 s. That took 101,000 renewals, at 1 ms of loop each over all four nodes.
0.9.0 was not run beside it.

## A handoff's CPU

A move of 24,000 idle partitions cost 12 ms a handoff on that machine, where a quieter one had measured 6. It reached under 200 a second, so much of that is the fixed cost of turns with one handoff each, and of walks that go by time.

| Part of the samples | Sources | Targets |
|---|--:|--:|
| Walks: the controller's rounds, and counts for the gate and the status | 40% | 25% |
| Receiving, with the folds and new terms that follow | 20% | 26% |
| Flushing replicas | 10% | 10% |

No method had over 4% of its own. With the queue of handoffs, walks were 22% of both. **The aim of 4 ms is not shown.** The next step is a controller that counts changes of routes, in place of a survey of all in each round.

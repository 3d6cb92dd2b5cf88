# Moves round weak nodes, and on one machine

**Problem.** [Real processes](short-of-room-measured.md) and [real machines](the-new-flow-control-on-real-machines.md) showed misses that nobody had traced. Part of each was [a wrong measure of the loop](room-of-a-loop.md). This entry has the rest.

## The queue

| What was seen | Cause | Now |
|---|---|---|
| The last third of a move ran at 7 handoffs a second | A full follower took one partition at a time, and the placer left it all that remained | That rule is gone. Seats and leads go round a full loop, a plan whose next leader fills up gets another, and no seal waits for a full follower |
| A source with half of its cores lost 61 leads in 24 s | By arithmetic, it took 3 s over each handoff and had eight places | A source that is overloaded or short goes first, with 128 places |
| 15 handoffs a second among 15 nodes | A target's place for a lead lasted as long as its giver took, up to 500 ms | At most 200 ms |
| A source that was short of disk kept its leads | Its half-moved partitions were limited, and the copy that ends them ran at its floor | No limit at a source. A former member with a full disk is not fed, so a handoff relieves the disk too |

In the model's `weak-source`, with one seed, the weak node led nothing after 10 s in place of 20. The worst wait was 1.1 s for 1.3. These changes were not measured one by one, but each has a story that fails without it, except the third.
**Still open:** a full target copies at its floor, so the release of what it did take can come late. In the model that was 35 s after the last handoff.

## One machine

`RESOURCE=shared-disk BUSY_PERCENT=80 scripts/measure rationed-move --scale 0.1 --rate 150000`, on 32 cores that are 13 to 20% idle before the move. Sampling every node showed three steps.

1. Nine cold targets take 9 cores within 4 s, with a twentieth of the load. The sources fall from 16 cores to 11, just as the storm comes. That alone costs 2.6 to 4.2 s, and cost 11 s once.
2. The sources' stores write half of what comes in. Meanwhile the targets copy at 230 to 270 MB/s, and two thirds of that is from each other, which no source paces.
3. The stores then need more than their share of the disk, which the targets see as 50 to 80% spare. One source's credit all but stops.

Background work was meant to yield to others on its host. But the nodes of `baton local`, and the model's, each named a host of their own. It now yields to any node with the same host or address whose store is behind, or whose writes wait 500 ms beside a busy loop.

Every run is listed. All were cut off within 140 s, before the release and the final checks. Stolen CPU explains much of the spread.

| Build | Worst wait, s | Stolen CPU, s | Elections | Cut over, of 2,481 | The model's `one-machine`, s |
|---|---|---|---|---|---|
| 0.10.0 | 24.4, 7.2 | 24, 109 | 0, 171 | 1,245 in 125 s; 1,518 in 80 | |
| Half-moved partitions always limited | 2.6 | 19 | 0 | 631 in 50 s | |
| Never limited, and former members at their floor | 13.9 | 43 | 0 | 2,178 in 80 s | |
| The queue as above | 13.5, 6.0 | 135, 19 | 261, 0 | 2,440 in 90 s; all in 45 | 5.0 |
| Yielding to a store that is behind | 6.6 | 72 | 0 | 2,425 in 56 s | 5.2, 3.7, 5.4 |
| And to every queue of any neighbour | 2.8 | 1 | 0 | All in 32 s | 3.0, 2.7, 2.5 |
| **And instead to writes that wait** | **3.7** | 5 | 0 | 2,270 in 45 s | 3.0, 2.8, 3.0 |

**3 s is missed.** Step 1 remains, and no pace of handoffs removes the compilers' work. Yielding to every queue kept the copy under 20 MB/s throughout, and would do that to nodes with disks of their own too, so it was not chosen.
A fixed limit kept the wait, but in the model the move was half done after 200 s. The 261 elections came with a verdict on a target that was short of CPU. The 171 were not traced.

With kills on disks at 90%, one run waited 3.6 s where it had been 4.0, at the first kill and the storm. All had cut over after 24 s, but only 397 were released after 80 s, so that move may now take longer than its 114 s.

## A node is away for 8 s

Its 3,300 seats had gone to others before it was back, as their histories were too small to wait for. They returned at 25 a second. Histories under a megabyte now have 1,024 places for copies in place of 16.

| Places | Seats that return in a second | As before, s after its start |
|---|---|---|
| 16, and the old measure of the loop | 25 | Not in 90, nor in a second run's 60 |
| 128 | 75 | Not in 50 |
| 1,024 | About 150 | About 48 in a run that was cut off; **50.2** |

**30 s is missed.** The first seat returns about 15 s after the start, and the cold node then takes 16 at a time. Replacing no seat so soon would save all 9,400 handoffs, at [a price](one-queue-of-handoffs.md#choices).

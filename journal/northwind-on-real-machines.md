# Northwind on real machines

**Questions.** No run on real machines had reached the timetable's kills and cuts, and none at the full size had been checked to its end.

1. Does the whole timetable run over a real network? Six nodes to nine, at a node's share of 900,000 a second, is the smallest realm that can say, and it proves the scripts.
2. What does the new flow control do among 60 nodes and 90, with 24,000 partitions? What is the highest rate at which it keeps 3 s, and which resource is short beyond that?
   150 nodes do not fit in one machine's cores, and the model did not foresee the last large runs.
3. Why does a real node that loses half of its cores [shed its leads](shedding-leads.md) so much more slowly than the model's? Its network loses those cores too, which no process on one machine shows. Twelve nodes give it eight peers.

**Answers.** The timetable runs whole at a tenth. At the full size and 900,000 a second a move ends in 198 s, with nothing lost, doubled or reordered. **It does not keep 3 s, nor does its control, and the way back had not ended after 450 s.**
What is short is the CPU of the few machines that are losing half of it to their hosts at any moment. No lower or higher rate was tried. The runs took 966 core-hours.

## A tenth, on 0.10.0

Sources had 6 cores and targets 4, at 90,000 a second. One target lost 47% of its cores throughout. All 91 million messages were checked, with no violation, failed send or rebalance.

| Step | Control | Move | Back | Forward, with faults | Retire | Upgrade |
|---|---|---|---|---|---|---|
| Seconds | 40 | 227 | 76 | 182 | 99 | 319 |
| Worst wait, s | 1.3 | 2.4 | 1.3 | 17.2 | 2.1 | **6.3** |

The 17 s were requests in flight to the host that fell silent for 10 s. A cut of 6 s cost 7.6. The upgrade's wait came with 403 elections, and was not traced.

## The full size

Sixty `segments` nodes of 6 cores move to ninety `packs` nodes, with a hold. The control and the move each have a storm. Retention is 90 s in the first two runs, and then 75.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Build | 0.10.0 | 0.10.0, with its cache mended | First form of shedding | Second form | Third form |
| Targets' cores; load hosts | 4; 47 | 4; 47 | 6; 54 | 6; 54 | 6; 54 |
| Sources that lost over 20% of their cores in the control | | 2 | 5 | 12 | 11 |
| Worst wait of messages due in the control, s | [55 nodes crashed](bugs/cache-crashes-older-processors.md) | 15.6 | 26 | 22 | 37 |
| In the move | | 31.4 | 47 | 41 | 47 |
| The same two, on load hosts that lost under 8% | | | | | 8.2; 10.5 |
| The move took, s | | Over 360, with 11 copies left | Given up | Given up | 198 |
| Acknowledgements later than 3 s | | 0.2% | | 3% | 0.5% |
| Messages checked, millions | | 408 | | | 666 |

Runs 2 and 5 were checked to their ends, with no violation, failed send or rebalance. Asynchronous commits failed 717 and 3,363 times, which includes those that storms cut off. We stopped runs 3 and 4 after about 100 s, and their control's figure is of writes alone.
**The runs cannot be ranked by their waits**, as hosts took far more in the later ones. Run 2, with no shedding and smaller targets, had the smallest share of late acknowledgements.

## What they showed

1. **A few machines are always weak.** In run 2, source 1047 lost 45% of its cores and carried 70% of its load for 30 s. Target 2074 lost 55%, and carried 30% for 40 s. Nothing took their leads. In run 5 weak nodes were down to a few leads within seconds, and through the control no node's mean wait passed 0.4 s.
2. **A healthy node has room.** One of 6 cores carried 25,000 writes a second at a mean wait of 90 ms. At 28,000 its network was full, and its producers queued for 20 s while it saw waits of 70 ms.
3. **The load's hosts are weak too.** Run 5's worst waits were all on one that lost 67% of its cores, and sent up to 2 s late. Such a host's tunnel also drops packets.
4. **Two neighbours can weaken together.** Run 5's 10.5 s began at second 47, when 1011 lost 40% of its cores and shed to 1012. Four seconds later 1012 lost as much, and took 8 s to be rid of its 620 leads.
5. **A move's end waited for weak targets.** In run 2, nine tenths had moved after 150 s. Run 5 [placed round them](moves-round-weak-nodes.md).
6. **The way back does not end.** It returns everything to sixty nodes, of which a sixth are weak. After 450 s, 545 partitions had not gone and 871 were copying, at 93 MB/s for the realm. Standbys were 142 s behind, waits reached 25 s on healthy load hosts, and there were 2,614 elections and over 2,000 snapshots a second. None of that was traced.
7. **The peers' thread**, on every other node in run 3, took the protocol loop from 64 to 56% on sources and from 56 to 45% on targets, at the same total CPU.
8. **Nearly half of the segments that a node sends to clients are bare acknowledgements**, on one target whose answers took over 40 ms. Linux delays them no longer than that.

The forward move with its faults, `retire` and the upgrade have not run at the full size.

## Twelve nodes

At 180,000 a second, a real-time process took a share of every core of some nodes for 20 s. Four more were weak by themselves. With 45% taken, a node shed 300 leads in a second, and writes waited 2.4 s, or 2.2 s with two such nodes.
With 60% taken it shed nothing and they waited 4.4 s, since peers that had lately shed could not be heirs. They now can.

## Our own mistakes

- Two forms of shedding went to 150 machines on the model's word. The run on twelve cost a twentieth as much, and should have come first.
- Run 2's limit was again about 10 s too short.
- Starting 200 machines and copying the build to them costs 80 core-hours each time.

## The way back, traced

**Question.** Why did the way back not end? By arithmetic, a few weak standbys fill a quarter of every leader's log within 8 s, and all standbys then lost their entries. That is mended.
The model's way back ends either way, and no process on one machine loses its network's cores. Does it now end on real machines, and what does it wait for?
Twelve sources, of which two are made weak, are the fewest at which most partitions have no weak standby.
[It ended, and showed two more bugs](the-way-back.md), for 57 core-hours.

## The timetable on 0.12.0

**Questions.** The upgrade has changed, and has only run in the model since. Does it end on a real network, and does a tenth keep 3 s at the reference rate for a node, 150,000 a second on six sources?
If so, the full size runs the whole timetable at 900,000, which no smaller realm can stand for: its way back, faults, `retire` and upgrade have never ended there. Last, does it carry 1,500,000?

**Answers.** The timetable ends at a tenth, and misses 3 s there. At the full size nothing kept 3 s, at 900,000 or at 600,000, and neither did the controls. So 1,500,000 was not tried.
The way back ended at 600,000, and the move with faults ran for the first time. `retire` and the upgrade did not fit the budget. These runs took 806 core-hours, all on one build (77590f1b), with heaps of 3 GiB.

Waits are in seconds. "Good hosts" are the load hosts that lost under 10% of their cores: 4 of 8, 26 of 54 and 19 of 54.

| Run | Step | Seconds | Worst wait | On good hosts | First over 3 s, in second | Nodes that lost over 20% |
|---|---|--:|--:|--:|--:|--:|
| A tenth, 150,000 | Control | 40 | 1.4 | 1.1 | | 1 |
| | Move | 119 | 4.2 | 3.3 | 52 | 4 |
| | Back | 75 | 2.2 | 1.9 | | 6 |
| | Forward, with faults | 215 | 18.2 | 18.1 | 249 | 6 |
| | Retire | 19 | 0.8 | 0.8 | | 3 |
| | Upgrade | 333 | 6.9 | 4.3 | 481 | |
| Full, 900,000 | Control | 40 | 14.6 | 7.1 | 0 | 17 |
| | Move | 421 | 26.7 | 17.2 | 40 | 37 |
| | Back, stopped | 267 | 51.7 | 51.7 | 461 | 42 |
| Full, 600,000 | Control | 40 | 13.3 | 4.1 | 1 | 33 |
| | Move | 295 | 14.9 | 8.6 | 45 | 42 |
| | Back | 436 | 55.8 | 14.9 | 335 | 44 |
| | Forward, with faults, stopped | 417 | 94.5 | 18.4 | 771 | 38 |

The runs sent 130, 713 and 735 million messages, with no failed send or rebalance, and every host finished its checks. Asynchronous commits failed about 1,500, 3,300 and 2,300 times.

**One check failed.** At 600,000, retention overtook three groups, for 191 offsets in all. Those offsets were acknowledged and never read, so they are unchecked, and `verify` found the partitions intact.
All were on one load host, which lost 45% of its cores and sent 586,000 segments again. It alone had the 94.5 s: without it that step's worst is 18.8.

### Where the waits began

CPU was short in each case, as hosts had taken it.

| Wait | Node | Its host took |
|---|---|---|
| A tenth's move, in its storm | 1005 | 51% |
| A tenth's upgrade, 12 s in, while a zone was out | 2003 | 38% |
| The control at 900,000, from its first second | 1037, 1031 and 1034 | 49 to 58% |
| The control at 600,000, from its first second | 1011, 1031, 1037 and 1010 | 50 to 66% |

Weak machines were often neighbours, such as 1030 to 1037. Replicas are placed on a ring, so their leaders probably lacked healthy heirs.

### What is left

1. **A release waits for a node that cannot follow.** At 600,000 all partitions had gone back within 165 s, and the rest of the 436 s went on members that were out of sync, above all on 1031.
   In the last step, 780 waited for 2076, which lost two thirds of its cores for over five minutes and took six snapshots a second. They were released within 10 s of resuming with no load.
   Such a member should be replaced, as a dead one is. It is not, since it still answers.
2. **A full leader goes on feeding its standbys.** In the way back at 900,000, the sources' loops went from 54% busy in the control to 73%, and waited for a core for 13% more. Writes waited on 56 nodes, while the sources sent 739 MB/s to the standbys.
   Credit asks only whether the receiver has room. The next thing to try is that an overloaded leader leaves its standbys behind. It was found too late to try on machines.
3. **[The log's room](the-way-back.md)** took the way back's snapshots from over 2,000 a second to 400 to 1,100. The two runs had different hosts.

**Our mistake:** the step's limit and the budget were planned on the twelve nodes' times. At five times the size there is always a node that is weak for minutes, and each step waited for one.

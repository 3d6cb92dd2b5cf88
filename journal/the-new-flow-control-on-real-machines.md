# The new flow control on real machines

**Question.** One machine has no network, and the model's network is a guess. With credits, spare room and one queue of handoffs,
does `tenth` keep 3 s at 150,000 a second, where 0.9.0 [waited 35 s](where-the-time-goes.md#a-tenth)? If not, which resource is short, and on which node?
Six nodes to nine is the smallest realm in which each node has Northwind's true share.

**Answer.** No. The one run whose machines kept their cores waited 1.6 s in its control, and 5.5 s for a cause that is fixed. In the other three, hosts took up to half of a source's cores,
and the sources have no room for that at this rate: they waited 9 to 29 s. Nothing spread from there, and only one run had elections. The short resource is the protocol loop, which still costs 31 µs a message here.

## Runs

`baton fleet run`, with six sources of 5 cores, nine targets of 4 and eight load hosts, as [before](where-the-time-goes.md#method). Each has a storm in its control and in its move.
Every run was checked to its end, with no violation, failed send or rebalance.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Commit | 0551c6ff | 5308d81d | 5308d81d | 27c97042 |
| The move | Held | Held | Not held | Held |
| The JVM's usual inlining | No node | Every other node | All nodes | No node |
| Cores stolen from sources in the control, median and most | 2, 3% | 12, 18% | 9, 48% | 13, 41% |
| Worst wait in the control, s | 1.6 | 9.4 | 28.9 | 7.2 |
| In the move | 5.5 | 9.2 | 21.9, left over from the control. Under 1.4 from its 30th second | 14.8 |
| Later steps | | | `retire` 0.9, upgrade by zones 28.1 | The way back 13.7 |
| The move took, s | Over 200 | Over 300 | 174, after `--accept health` by hand | 235. The way back over 330 |
| Elections | 0 | 0 | 0 | 207 |
| Messages checked, millions | 48 | 60 | 88 | 102 |

The step with kills and cuts was never reached. The four runs took 68 core-hours.
The machines differ from run to run more than the builds do, so the columns cannot be ranked.

## What they showed

1. **A reaction outside the queue.** In run 1 all disks passed the low mark together, and [piled their leaders on one node](bugs/low-disks-pile-up-leaders.md). That was the 5.5 s. Fixed.
2. **A full source was again not relieved because it was full.** Copies yielded to a busy protocol loop, which they hardly use, and handoffs waited for the copies: 9 a second, and 46 MB/s for the realm. Both were changed before run 2, which copied at 122 MB/s.
3. **The end of a move waited for good.** With nearly all of the load, a target's loop computes or waits for a core 85 to 97% of the time, though its writes wait 60 ms. So the last 37 partitions, and in run 3 the last 69, waited for room. Now they go if they fit in what is spare (`Windows.fits`).
4. **Nothing can relieve a node when its neighbours are full too.** In run 3's control two sources had lost 40 and 48% of their cores. One of them answered 5,000 requests a second of the 23,000 that the others did. The move ended that within 30 s.
5. **An upgrade by zones leaves six nodes of 4 cores with the whole load.** Two zones cost 5 to 6 s. The third cost 28 s, while one of the six had lost half of its cores: legs opened up to 21 s after their seals. Most likely [the stop left quorums that needed that lagging node](bugs/stop-leaves-a-lagging-quorum.md). That is fixed, but only the simulator has shown it.
6. **The protocol loop still waits for a core** for 20 to 26% of its time, where it was 27%. The tunnel's threads are not ours to nice.
7. **A source that is short is relieved too gently.** In run 4, node 1001 had lost half of its cores. The move's first 24 s took 61 of its 405 leads, about as many as of the others', and its producers waited 14.8 s.
   That run's end did not wait for room. Its elections replaced target 2001, which had lost 60% of its cores just then and was named slow.
8. **The way back fills a weak node again.** It does not wait for room, so 1001 was given its leads back, and waits stayed at 5 to 8 s. Its members then lagged, and the copies did not end.

## The launcher's flags on few cores

Under six cores a node [inlines less](compilers-in-a-move.md). In run 2 every other node had the JVM's defaults, side by side with the rest.

| | Less inlining | The defaults |
|---|---|---|
| A source's protocol loop in the control, % | 73, 74, 73 | 69, 66, 69 |
| Its Produce answers a second | 20,300, 16,800, 17,700 | 22,800, 22,900, 23,200 |
| The two targets with least stolen: loop, and answers | 69% for 18,200 | 58% for 22,400 |
| A target's compilers in the move's first 80 s, cores | 0.05 to 0.13 | 0.19 to 0.43 |

So the defaults save a tenth to a quarter of the loop, and cost a cold node a quarter of a core. Stolen CPU was higher on the first group's sources, which flatters the second.
The flags stay, as no run shows which gives the shorter waits. It is the cheapest room that is left for a full source.

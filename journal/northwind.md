# Northwind's counts, at four rates

[A later entry](the-full-rate.md) has newer runs. This is what the runs taught, on 150 nodes and 80 load hosts.

## From `tenth` to the full size

`tenth` at 150,000 a second has Northwind's full load for each node. Three changes came from tracing it.

| Change | Why |
|---|---|
| Fetches pass the queue of writes | Once writes queued, fetches waited behind them, though they cost the protocol loop nothing. Targets then waited under 0.9 s |
| Fetch answers are spaced by the writes' wait, from 8 to 64 ms | A node that is behind sends fewer packets |
| Linear timeouts for thin TCP streams | A client's connection has one packet in flight, so each loss doubled its wait |

They were not measured one by one. The worst wait at 150,000 was 8.5 and 3.3 s before them, and 5.2 and 10 s after, on other machines. The last came from a stalled disk, whose node gave its leaders to heirs that were full.
So a busy node among busy ones now keeps its leaders through one stall.

## Slow disks and links in tenth

Slow disks and links were run once each, on one node in mid-move and with an earlier build. Only the load's running
maximum was kept, and not its final check.

| Fault | Worst wait, s |
|---|--:|
| A disk does 20 operations a second | 1.5 |
| A node's packets are delayed by 300 ms. It is busy, so it is not judged slow | 3.4 |
| A node's link is cut to 50 Mbit/s, well under what it needs | 7.9 or more |

## The wrong guess

**That the same load for each node means the same result.** `tenth` carries 15,000 led messages a second on a source node, and 25,000 with long waits. Among 230 machines, 8,300 were too many.

| Messages a second | What happened |
|---|---|
| 1,500,000 | Acknowledgements fell 9 to 13 s behind in the warm-up, with protocol loops half idle. Some 78 verdicts of slowness |
| 900,000 | 5 to 8 s behind, and some 210 verdicts |
| 900,000, with Reno on the peers' links | No better. Round trips between peers took 110 to 200 ms, with megabytes unsent |
| 500,000, with Reno | Most nodes' writes waited under 100 ms, and a few for seconds |
| 300,000, with Reno | Carried. In a typical second of the control the worst wait was 0.4 s |

The machines use BBR, which had shrunk the windows of the peers' links to some 30 packets. Reno did not widen them, so it was dropped: "Keep peers' links from starving behind clients' traffic under BBR".
The tunnel's thread was at 95% of a core with 40,000 packets a second each way. Why it costs more here than in `tenth` is not known. A server that does nothing would show its limit, and was not run.

On fewer cores, release 0.1.0 waited 7 and 10 s in the two planned moves at 300,000. But its writes waited only 4.6 s in the storm, and its upgrade finished.

## What is Baton's fault

- **A verdict moves a whole node's leaders to four heirs.** At 500,000 the even share was 400 leaders. Seven nodes led at most one, and their heirs up to 767, with 9,400 connections. Those heirs were then judged in turn.
  The balancer weighs room by the loop's CPU, which was half idle, and knows nothing of a full network. This is not fixed.
- **One congested source slows a move to a tenth**, though the move is what would relieve it. At 500,000 it made 23 to 44 handoffs a second of the 500 asked for. This is not fixed.
- **A zone cannot be upgraded while any node of another zone is slow**, as some quorum would need that node. Among 90 such machines one nearly always is. Upgrading one node at a time was not tried at this size.
- **Some 20 partitions shadowed for a minute** at the end of two moves, while links between target nodes flapped with no verdict. A relay throttles a member that only it finds late, and the seal waited for that member's lap.
  A seal now waits 3 s for a minority. In the simulator, with one link between targets delayed by 600 ms, a move went from 15 s to 5 s. The real stall was not traced, so this is an inference.

## What the bench reported

- On one host a group's commit fell from 4,317 to 0, and it read no more of that partition. Its worst wait was 30.01 s, the request timeout, just after the partition's new leader lost power. The retention was 30 s too.
  A light consumer answers `OFFSET_OUT_OF_RANGE` by going to offset 0 and committing that, which fits. The broker's answer itself was not recorded. `verify` found the partition intact.
- In each run one other host counted violations at the same steady rate, and was still draining when its machine was given up. Its report is missing, so their kind is not known.
- Scheduled messages were read up to 108 ms early, where the load allowed 100. ICMP timestamps put the stock clients' host 10 to 118 ms behind the other machines.

A next run needs a retention of several minutes. [A later entry](judging-large-runs.md) reproduces the steady violations, and the bench now measures the skew.

## The figures

Sixty untrained nodes of 8 cores move to ninety, with 24,000 partitions, 40,000 light producers and 8,100 groups on 80 more hosts. Stock Java
clients send another 1,000 messages a second, behind a backlog and with a lagging group. Each column is one run, of
commit 30835d8f, and several machines lost over a tenth of their cores in both. The options are those of [`tenth`](tenth-on-real-machines.md#before-040), without
`--scale`, and with `--assign-percent 0`, `--scheduled-percent 2` and a retention of 30 s.

| Messages a second | 300,000 | 500,000 |
|---|---|---|
| No event | 3.2 | 56 |
| A move | 2.2, and all had changed cluster after 70 s | 47, after 241 s |
| A move back | 4.0, after 125 s | Not run |
| A move with faults | 31, after 96 s | Not run |
| The source is retired and switched off | 2.5 | Not run |
| An upgrade by zones | 9.1. **It did not finish** | Not run |
| Messages acknowledged, and failed | 161 million, 0 | 179 million, 0 |
| Rebalances | 0 | 0 |
| Failed commits | None until the faults, and about 8,900 from then on | About 5,900 |

**At 900,000 and 1.5 million a second the source fell behind in the warm-up, and no move was started.** The tunnels that
were looked at were nearly full, while the replicating threads were half idle. Another server might carry more here.

- The faults were a retry storm, the target's controller killed, a node starved of CPU, a power loss on each side, and the
  link cut for 10 s, all within a minute. The move finished by itself. The storm alone made writes wait 17 s, and the 31 s
  are of deliveries around the power losses.
- At 500,000, congested nodes' leaders congested their heirs, and the move's limit was raised by hand.
- The upgrade would not stop its first zone while three nodes in the others were slow.
- **Neither run passed the bench's checks.** One of the 80 load hosts gave no report in each, and is left out above. It had
  been counting violations at a steady rate. At 300,000 retention overtook one more host's consumer, after a wait of 30 s,
  and [that gives just such a count](judging-large-runs.md), though the lost reports cannot confirm it. The bench also saw scheduled
  messages just over 100 ms early, on machines whose clocks were up to 118 ms apart. It found no other fault.

# Northwind's counts, at four rates

[Performance](../docs/performance.md#northwind) has the figures. This is what the runs taught, on 150 nodes and 80 load hosts.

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

# The beat between peers

**Problem.** The real test machines run out of packets long before bytes. A busy node sent each peer an envelope in every turn of its loop, whatever the network did.
At 15,000 to 17,000 led messages a second, TCP's round trips there were 13 to 53 ms, against a minimum of 1 to 3.

**Choice.** Each link leaves a gap after an envelope with messages, of at most 16 ms (`SendPace`). It is the sum of two parts.

| Part | Size | Why |
|---|---|---|
| Busy peers (`BusyLinks`) | A quarter of a millisecond for each, from 2 to 4 ms | It acts before there is a queue |
| The queue | Half of the round trip's excess over its recent minimum | It finds the limit of any network, at either end |

The gap counts from the last messages, so a lone one never waits. Heartbeats, probes, resets, history and 48 KB of messages go at once.
An envelope says how long its confirmation has waited, or a peer's silence would pass for a queue. Earlier builds do not say so, and links to them get only the first part.

## Figures

All are simulated. This entry has none from real machines.

| Case | Envelopes a second | Longest wait of a message |
|---|--:|--:|
| Two peers, each with a message every millisecond | As before | As before |
| Twelve such peers | 3,500 to 4,300, from 12,000 | 4 ms, from 1 |
| The same on a network that carries 1,200 a second | About 1,200 | 250 ms in the first second, and then 54 to 69. Unpaced, the queue grows without end |

In `OverloadStoriesTest` six nodes are offered 2,400 batches a second, and one at a time has half the packets. One seed each:

| A node's packets a second | Unpaced: acknowledged | Paced |
|--:|--:|--:|
| 110 | | 1,206 |
| 130 | | 1,539 |
| 140 | 1,052 | 1,630 |
| 150 | | 1,753 |
| 170 | 1,285 | 2,008 |
| 200 | 1,536 | 2,296 |

The test's limit went from 200 to 130, where the realm is as overloaded as it was. It also runs at 150 and 170.

## Few peers, many writers

With two or four peers the gap was zero, and a link sent more than one envelope in a turn, as acknowledgements and entries came in different rounds of it. So a node that sends
16 messages a millisecond now leaves at least 2 ms, and 3 with eight peers. One envelope counts for at most 16, so a client that waits for each wide request is no crowd.
The loop had kept its beat by its sockets' events, which this halves. So the links now tell it to (`Scheduler.keepBeat`).

`scripts/measure share` with the data in memory, in turns on a 32-core AMD EPYC virtual machine. The other changes [of that comparison](replicating-by-the-link.md#figures) add no wait and no system call.

| | Before | After |
|---|---|---|
| Packets between peers for a message | 0.115 (2.9 cores stolen, which slows the beat), 0.189, 0.191 | 0.087, 0.087, 0.087 |
| The protocol loops' system time, µs | 3.3, 3.6, 3.5 | 1.7, 1.9, 2.1 |
| **The price:** acknowledgement p50, ms | 31, 13, 12 | 16, 15, 15 |
| And p99 | 292, 27, 20 | 44, 25, 25 |
| `lone`'s p50 in ms, from 3 s each | 2.5, 3.4, 3.0 | 4.0, 3.1, 3.7 |
| The same from 20 s each, on four cores of a busy machine, against the last release's path | 3.1, 4.0, 3.6 | 3.0, 3.2, 3.1 |

A lone request never meets the gap, and the two last rows disagree, so both are probably noise. With eight peers the envelopes fall only to two thirds, and that is simulated.
About a third of these packets are TCP's bare acknowledgements, as each connection carries one direction. Sharing one connection would save them, and was not built.

## Reactions that pacing set off

Unpaced, there was no reaction at 140, 170, 200, 230 or 260 packets, and a node was found slow at 320. Paced, 150 and 170 at first lost links and elected 26 partitions.
Each node's state, printed every 200 ms, showed two causes. Both begin when a node's packets are halved: it is unheard for 0.6 s, its round trips climb to 1.1 s,
and then its queue drains with no help.

1. **It got no patience.** A full peer among full nodes may be silent three times as long. The realm counted as full, but the test of the peer itself asked only `Headroom`,
   which ignores `out_of_packets`. The last round trip that it had reported was about 100 ms, so it had room, and was taken for dead. `ReactionBudget.isNearlyFull` now asks both.
2. **It seemed to serve nobody.** A wait of 1 s and eight times the usual earns a rescue even by full heirs, and four intervals of it were enough.
   Pacing holds the usual wait near 100 ms, so the top of the burst passed. A judge that is out of packets now needs ten such intervals against a link.

| Packets | With neither fix | With the first | With both |
|--:|---|---|---|
| 150 | Lost links, 26 elections | A verdict, hang-ups, 26 elections | None |
| 170 | Lost links, a verdict, hang-ups, 26 elections | None | None |
| 180 | Lost links, hang-ups, 31 elections | A verdict, hang-ups, 26 elections | None |

With both there is also none at 110, 130, 140, 145, 155, 160, 165, 175, 190, 200 or 230. The second was not run by itself.

The price is paid only among nodes that are out of packets. At 170:

| The node | Before, ms | After, ms |
|---|--:|--:|
| Loses power: until it leads nothing | 860 | 1,985 |
| Reads 5 KB a second: until its verdict | 1,414 | 2,015 |
| The same: until it leads nothing | 2,049 | 2,195 |

At 260, run with the first fix only, the worst off is found slow, with no election or hang-up. That verdict was left: the realm carries its whole load,
and the others answer in 35 ms against its 190.

Not built: `out_of_packets` in `Headroom` itself. A queue of 32 ms would then slow moves and repairs as one of 400 ms does. The burst itself remains.

## What failed

- **Pacing hid that a node is full.** Its round trips stayed far under the 400 ms that mean "no room", so nodes were found slow at 140, 170 and 198 packets.
  A node whose links to most neighbours are at their longest gap now says so, and counts as full. That mended the first and the last.
- **Counting the gap from any envelope.** A lone message then waited behind a heartbeat.
- **Unconfirmed envelopes as an earlier sign of a queue** did not shorten the first second's overshoot, at either of two gains. Most of it is probably sent before any round trip ends.
  The rule is kept, and applies only once a round trip has shown a queue, since a peer may have nothing to say.

Not built: TCP's own round trip, which delayed acknowledgements tie to the gap itself, and one budget for the node, behind which a lone message would queue.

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

| A node's packets a second | Unpaced: acknowledged | Paced | Reactions, paced |
|--:|--:|--:|---|
| 110 | | 1,210 | None |
| 130 | | 1,539 | None |
| 140 | 1,052 | 1,630 | None |
| 150 | | 1,752 | **A link is lost, and 26 partitions elect** |
| 170 | 1,285 | 1,805 | **The same, and a node is found slow and drops its clients** |
| 200, and 198 paced | 1,536 | 2,341 | None |

Unpaced, there was no reaction at 140, 170, 200, 230 or 260 packets, and a node was found slow at 320. The two paced rows with reactions are not traced.
The likely cause is that the others' round trips stay short, so the worst off stands out. The test's limit went from 200 to 130, where the realm is as overloaded as it was.

## What failed

- **Pacing hid that a node is full.** Its round trips stayed far under the 400 ms that mean "no room", so nodes were found slow at 140, 170 and 198 packets.
  A node whose links to most neighbours are at their longest gap now says so, and counts as full. That mended the first and the last.
- **Counting the gap from any envelope.** A lone message then waited behind a heartbeat.
- **Unconfirmed envelopes as an earlier sign of a queue** did not shorten the first second's overshoot, at either of two gains. Most of it is probably sent before any round trip ends.
  The rule is kept, and applies only once a round trip has shown a queue, since a peer may have nothing to say.

Not built: TCP's own round trip, which delayed acknowledgements tie to the gap itself, and one budget for the node, behind which a lone message would queue.

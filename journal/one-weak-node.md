# One weak node in 150

[The run at 600,000 messages a second](the-full-rate.md) left four findings untraced. In each, the whole realm waited for its weakest node.
The causes come from that run's logs and from the code. No fix has run on real machines, and each simulated figure is one run.

## A zone's drain did not end

We first blamed the verdicts on slow nodes, but a slow leader's successors never included a draining node. The verdict came after the harm.
Node 2021 lost a link 2.7 s before it was found slow, and ordinary elections took its partitions. Of 287 that its four neighbours won, the two draining ones won 230.
An election ranked a draining member like any other. In all, the draining zone won 2,483 elections in two minutes.

Each node then handed those on at its drain's pace. That had fallen to its floor of five a second, because neighbours' writes were waiting. So one stall cost node 2019 another 26 s, and a stall came about every 6 s.

There are two changes:

- **Elections.** A draining member stands last, and 300 ms later. A member in service with the same log refuses its pre-vote, and stands instead.
  Rank alone cannot do that: the member that notices the silence first is refused and backs off, so the one that notices last wins.
  It refuses only once in an election, as the draining member may be the only one that reaches a quorum.
- **Handing on.** A draining member with the longest log must win. It hands those partitions on in its next turn, without pacing.

We drained three of nine simulated nodes, with 360 partitions and writers on 60, and stalled four of the others in turn for 3 s.

| | Most partitions that the drained nodes led, in each stall | For how long, ms |
|---|---|---|
| Before | 37, 51, 17, 54 | 1,590, 1,910, 1,900, 2,390 |
| Handing on alone | 37, 26, 35, 40 | 70, 260, 80, 80 |
| Elections alone, or both | 0 | 0 |

With up to 101 longer logs on the drained node, it had passed all on after 100 to 250 ms, in eight runs. With either change alone that story took over 400 ms. With handing on alone, its elections trickled in over 600 ms.

The cost falls on elections that only the draining member can win. If it notices the silence first, its pre-vote is refused, and at first it then waited out its turn, though the other member prompted it.
In three runs most of those ended 800 to 850 ms after the kill, against 400 to 550 before. The last partition reached its heir no later: after 900 to 1,000 ms, against 950 to 1,050.
It now stands again as soon as a shorter log asks for its vote, and the story requires that within 150 ms.
The floor of five a second remains, so a zone of nodes with 265 leaders each can take 53 s to drain. We have not shown that these elections caused the waits of 17 s.

## The last 350 partitions of the move

Node 2021 was overloaded, and had 439 seats where others had 780. A partition that waits for a congested target keeps its seats there.
That node's pace was a tenth of its share, or 400 × 3 / 90 / 10 = 1.3 handoffs a second. Its neighbour 2020 was overloaded too.

| Option | |
|---|---|
| Give the congested targets the whole pace, as congested sources get | Not built. It would hurry 340 seats onto the node that has no room |
| Avoid congested targets from the start | Not built. Most congestion passes in seconds, and that node would then seem the emptiest for every choice |
| **Once nothing else is left, seat elsewhere what would wait over 10 s** | Chosen |

No node gets over a tenth more seats than the mean by it, so a small cluster still waits. Large partitions keep their seats, and so do those that the target already holds.
With 600 partitions moving to 24 simulated nodes, one of them congested from halfway, the move took 25 s for 64. That node ended with 55 seats, and the others with 78 to 84.

## The checks of `move start`, `move back` and `retire`

They ask every node for its clients at risk, in pages of 100 for each node. But a page spanned 100 clients of any kind, and the node with most clients set the span for all.
At the run's end the median node had 4,246 connections, and the busiest 12,704. So a list took some 40 to 130 rounds, even if it was empty.
Each round walked all connections of every node, and waited for the slowest. `retire` takes two lists or three.

A page now ends after 100 listed clients. In `ClientListingTest`, two clients at risk among 42 take one page of four, not 11.
A node with thousands of clients at risk still needs many rounds, and the other nodes then describe their remaining clients anew in each.

The logs do not time the checks, so we do not know the list's share of the 10 s. The placer takes 0.2 to 0.5 s for `PlacementTrial`'s 6,666 partitions on 90 nodes, in five runs outside a node.
The surveys on a busy loop were not measured, and the limit stays at 45 s.

## A slow node that kept winning

That run's worst wait before its move, 9.7 s, came from node 1038, whose host took half of its CPU. In the 23 s for which it counted as slow, it won 2,000 elections and gave up as many partitions again.
Its two heirs deposed it 3,800 times in the run, and won 670 elections. Nobody took writes for those partitions meanwhile.

A slow node has dropped its clients, and is sent only what a quorum needs. So its links become the clearest, just as the one between its heirs becomes the busiest. Three rules then failed:

1. A candidate gave up after twice its *median* round trip, and dropped the votes that came later.
2. The slow node stood half a second after it lost. Its log was the longest, so each heir granted its pre-vote, and called off its own campaign.
3. Heirs took turns to depose it, counted from the verdict. Against a later win both turns had long come, so they stood together and split the vote.

**Wrong guess.** We first delayed the slow node's links most, in 13 ways. None had a second election. It takes a slow node whose links are clear, and a delay between its heirs.
Each cell is one simulated run, in which the slow node led 31 partitions.

| Change | 400 ms between the heirs: won within 1 s | 600 ms: elections in all |
|---|--:|--:|
| None | 0 | 86 |
| A late vote still counts in its term | 24 | 64 |
| For 3 s, a member that sees a quorum of prompt ones refuses a slow one's pre-vote | 0 | 31 |
| The turns count from the slow node's win | 0 | 68 |
| **All three** | 24 | 31 |

The refusal has a limit because a member that seems prompt may be unable to vote. The third change covers a win after that limit.

# A tree of relays

**Problem.** Every node shadows the catalog and its cluster's control, and one node of each cluster fed them all. On 1,000 real nodes that node held
the creation of partitions to 500 to 800 a second. When it was lost in mid-change, 600 shadows each needed a snapshot, and got about two a second.
Topic creation and `move start` wait for the asked node's own copy, so they timed out.

## Options

| Option | Verdict |
|---|---|
| Only keep the log's tail on every node | Not built alone. It saves the snapshots, but one node still sends nodes times partitions |
| Only a tree | Not built alone. A tree has more relays to lose, and each loss would cost its branch snapshots |
| Each shadow picks a parent and subscribes | Not built. It needs new messages, and the leader must still feed earlier builds and know whom not to feed |
| A relay divides the list that it is given, and every node keeps a tail | Kept. The list was already in each `Append`, so two fields are new |

## Numbers

From `scripts/simulate wide`, one seed each. Before is the commit "Count what copies of the catalog cost in a wide run". Bytes and envelopes are
those of the busiest sender, for that partition alone.

| Nodes, and partitions | 150 and 24,000: before | after | 1,000 and 6,000: before | after |
|---|--:|--:|--:|--:|
| Creating them | 1.6 s | 0.71 s | 4.2 s | 0.26 s |
| The slowest topic of 1,000 | 61 ms | 26 ms | 401 ms | 26 ms |
| Sent meanwhile | 160 MB | 23 MB | 277 MB | 6.0 MB |
| In envelopes | 1,513 | 541 | 4,193 | 160 |
| Snapshots after the relay is lost | 89 | 0 | 599 | 0 |
| Sent until all have caught up | 160 MB | 1.7 kB | 318 MB | 5.5 kB |
| In envelopes | 785 | 24 | 2,984 | 19 |
| `move start` | 12 ms | 13 ms | 48 ms | 13 ms |
| The source's control, sent in the move | 33 MB | 11 MB | 47 MB | 3.1 MB |
| All traffic of the source's median node in the move, envelopes a second | 1,333 | 1,396 | 1,103 | 1,201 |

With 1,000 nodes and 24,000 partitions, creation went from 15 s and 1.1 GB to 0.71 s and 24 MB. The earlier code then filled a heap of 24 GB when the relay was lost,
which is why the table has 6,000. The simulator charges nothing for bandwidth, so a lost relay took about 0.6 s both before and after. The tree has not run on 1,000 real nodes.

The last row is the price. A round used to come every 400 ms on 400 nodes, and now comes every 25 ms.

## What a tree gets wrong

One relay under one leader could order its instructions by the leader's term. Relays have no term, and each of these would leave a branch fed twice or
not at all. All were found by reading. `RelayStoriesTest` fails with any one mend removed.

| Hazard | Mend |
|---|---|
| A former parent's last word comes after the new parent's first | A relay keeps a list from each, and follows the one heard last. Their union was rejected on paper: two relays could keep each other's lists alive |
| A snapshot is overtaken by the withdrawal of the list that it carries | Snapshots carry no list. It follows their answer. Without this, 1 storm in 300 left a second feed |
| A list crosses the reset of its link | The parent withdraws it when it forgets the feed. Without this, also 1 in 300 |
| Facts that were asked for carry no list, and look like a withdrawal | They have no round, and are told apart by that |
| A node that the leader reaches is cut off from its relay | The relay names it in its `Ack`, and the node above feeds it |

## Wrong guesses

- Parents were to watch their relays at all times. But a link is watched from the moment that it is used, so that would save 0.6 s once, for 8 more links awake on each relay.
  Where many nodes lose power at once, a parent may try several dead relays in turn, until resting links have missed them after 6 s.
- A feature level was to switch the tree on. But nothing stored changes, and raising a level would bar the way back for no reason. Each node's standing says whether it can divide a branch.
  On real processes, 3 and 18 nodes went up, down and up again by zone under load, with a move between the two builds, and had no error.

## Stale routes at a start

A node that had just started named old leaders for up to 2 s, because its links take turns to bring routes. In a simulated restart 4,500 of 6,000 routes were
still first legs when it began to serve. It now waits until the turns have passed: 10 ms, and 10 more for each 1,000 partitions. Waiting only for the turns, without the 10 ms
by which every announcement is delayed, left 500. This is a wait and no proof, so a peer that is late can still leave a route old.

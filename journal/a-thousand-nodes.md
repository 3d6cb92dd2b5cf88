# A thousand nodes

**Problem.** Every node has a link to every other and holds every route. That keeps the controller out of failovers and handoffs,
but with a heartbeat every 120 ms a node among 1,000 would handle 16,700 envelopes a second while idle. All figures here are from
`scripts/simulate wide`, unless they say otherwise.

## Links

| Option | Idle envelopes a second at 1,000 nodes | Verdict |
|---|---|---|
| Every link beats | 16,700, which is what a controller still has | Too many for every node |
| Unwatched links rest | 534, and 164 at 150 nodes | Kept. Failover takes 540 ms at both sizes |
| Links only to neighbours, and routes through the controller | Not built | Routes would stop when the controller does |

The price is that a bystander takes up to 6 s to miss a node that has lost power. The first wide run fell for that itself: it asked a
bystander, and reported a repair "after 793 ms" that had not begun.

Reading the first version of resting links showed three faults, which were mended without being measured:

- A node that had lost all that it watched began to watch its whole cluster. A target's nodes have no partitions at first, so the loss of their
  controller would have woken all 360,000 of their links' ends. Each node now also watches the next two by id.
- A rest was counted in the sender's beats, so a slow node overslept and would be taken for dead. Missed beats now count.
- Links that had carried the same news all ended their rest in the same beat. Rests now differ by up to a quarter.

## What the wide run found

| What grew | How it showed | Change |
|---|---|---|
| Introductions, with the cube of the nodes | 400 and 600 nodes had not started after a minute and more of real time, half of it spent on introductions | A node that knows many asks only its seeds. They start in under 60 s |
| The controller's round, in one piece | One task of 18 ms at only 2,400 partitions | Slices of 250. The source's longest task is 4 ms at 100,000 |
| Deleting topics, on real processes | 3.8 s for 24,000 partitions, 15 times a tenth's time. Each round sent 1,000 seals, and rounds get rarer with size | Seals queue for room, and purges share one sweep: 1.0 s, 5 times |

Every node also went through all known nodes after each commit of control, and placement ran six comparators over all nodes for each seat.
Both were mended on sight.

## Wrong guesses

- A look-up by time in 24,000 partitions takes 13 to 28 times as long as in 2,400, on real processes, and the store was suspected. But asking for
  end offsets grows as much. The Java admin client's own two threads use 0.7 to 0.8 s of CPU in a call of 1.0 s, against 8 ms at a tenth.
  Samples of its network thread show it probing an immutable set of partitions. The rest of the call grows in step with the work.
- A deleted topic's floors looked like garbage. But its former members could come back with old disks and an old catalog, form a quorum,
  and take writes. So each such topic keeps one bit.
- Sharing route objects between simulated nodes looked enough for 100,000 partitions on 1,000 nodes. At 18,000 the heap held 9 GB, of which 5 GB
  were byte arrays, such as the disks in memory. So the two sizes were run apart.

## What real machines found

The simulator charges nothing for computing or for a full network, so it passed all of these. They showed with 100,000 partitions on 150 and
on 1,000 real nodes, and in `northwind`.

| What went wrong | How it showed | Change |
|---|---|---|
| A node with no replica watched every peer | 1,000 nodes had not all met after 100 s. Each machine took 80,000 packets a second and lost thousands | It watches only its two sentinels. All served after 55 s |
| The catalog's relay sent a snapshot to every shadow at once | It ran out of memory, and so did each next relay, about 60 in a row | At most 8 snapshots, and 32 MB of entries, are in flight. The relay then lived, with 220 MB |
| A node that was once taken for down redid everything for each link in one turn | It was taken for down again every 2 to 4 s, for 20 s. One pause cost 0.3 s in scanning replicas and as much in parsing routes | Links take turns, and a bit mask rules most replicas out. Not measured alone: some nodes of the 1,000 still flapped under load |
| Topics created through many nodes at once all filled the same light nodes | One node led 1,132 partitions and another 3,014 | New seats are dealt out evenly. Most of 400 nodes then led 250 to 259 |
| The mover took ordinary lag for overload | Of 2,000 handoffs a second, it made 55 to 290 | Lag is judged against that at the move's start |
| The balancer took 8 steps a round, whatever the cluster's size | After an upgrade's first zone it gave back 6 leaders a second, and the next zone waited for it | A step for each node. Three zones of 30 took 243 s |

Starting the 1,000 nodes in waves was tried first, on the guess that a burst of connections was to blame. The network was full before half of them were up.

That left one node sending the whole catalog to its cluster. Once it was lost in mid-change, 600 shadows each needed a snapshot, and they got
about two a second. [A tree of relays](a-tree-of-relays.md) mends that.

## An upgrade by zones

In `northwind`, the first zone's return was followed by 30 s of false failovers: about 24,000 elections, and waits of up to 9.8 s. We first blamed the 24,000
renewals that came just before, each of which tells every node its route. But the trouble began only after them, with the `returning` step.
And of the two nodes on each machine, only the first was ever taken for down by many. Those were the nodes that the test asked for the upgrade's status.

That request, like the driver's own, passed over every partition twice for each node of the wave, in one task of the protocol loop. A wave of one node had hidden it.

| Option | Verdict |
|---|---|
| One pass for the whole wave | Still several passes in one task, growing with the partitions |
| Gather the partitions in slices, by their members and leader, and judge those few groups | Chosen |

Repeating it on one machine, with 18 nodes and 24,000 partitions, showed a second fault. A wave waits for every partition to be at full strength, and a
partition whose leader the balancer has just changed is not. So each wave waited until the balancer had nothing left to do, at about 45 steps a second. Its
steps were counted for each round, and rounds get rarer with size. They are now counted by time, and it rests while a wave waits.

| One run each | Cores | Time | Elections | Worst wait |
|---|--:|---|--:|--:|
| Before, untrained | 12 | One zone of three in 438 s | 622 | 1.42 s |
| With the slices, untrained | 12 | One zone in 440 s | 456 | 1.47 s |
| And the balancer's changes, trained | 18 | All three in 170 s | 3 | 1.55 s |

A wave there has only six nodes, and only the driver asked, so the table says little about the slices.

## Work that grew with the nodes, for each request

A profile of 150 nodes on one machine showed the search for a group's coordinator. It built the list of all brokers, for every forwarded heartbeat. Reading for
more of that kind found the same for every new connection, and a fresh list in every Metadata answer. None is now built for each request, though an answer still
encodes every broker. They were not measured apart. That machine was far too small for the run itself: it moved everything with no violation or client error, and writes waited up to 35 s.

# Who inherits a node's leaders, and how fast

On `tenth`, restarting each node in turn waited 5 to 22 s, and a move up to 2.5 s. Every figure here is from one run, on machines that differ between runs.

## The restarts

The long waits came from a script that restarted nodes on a timer. Under `baton upgrade run` the same build waited 1.3 s, with no error.
Choosing by load alone had seated partitions on fixed sets of three, so two heirs went from 400 leads to 600, and from 65 to 85% of a core to 85 to 97%.
The balancer then moved all their group shards away, as nothing else could move.

| Placement, for 30 nodes in 3 zones | Peers | Most that a node shares with one | Verdict |
|---|--:|--:|---|
| By load alone | 2 | All | Two heirs |
| Within four places in the ring, and among equals the one that shares least (commit d1fb5650) | 6 | 50 to 75% | Each peer costs a send in every turn |
| Within two places, among equals | 3 or 4 | 50% or all | The greedy choice falls into a cycle |
| **Within two places, where two more seats count as equal** | 4 | 68% | Chosen. Seats stay within 3 of each other |

Heirs now lead 467 to 492. The cost of two more peers was below the machines' own spread: loops used 59 to 84% of a core, and 67 to 92% before.
A drain also hands over half as fast, one group shard at a time, and slower still while its heirs' writes wait. Five restarts then waited at most 0.8 s, but for one
of 1.25 s in which a SYN was lost. The tunnel of these machines drops packets when a node sends a burst.

## The move's worst waits were five retries

The traces said "back-off", for a second, though a refusal names the new leader. Answers keep their order, so a refusal waited behind forwarded
requests while the producer filled its window. It then retried five batches one at a time. A batch is now refused only when it is alone in flight, for up to 2 s.
The worst write of a move fell from 1.05 and 1.4 s to 0.8, and none of the three slowest was a retry.

## Weak machines

Leads are even to within 3%, yet equal nodes' loops differ by half, as their hosts do. On 4 cores a loop is full at 55% of a core: it waits for a CPU for another 30 to 45%,
behind the tunnel. So it never counted as overloaded. Lowering the priority of the store's and the compilers' threads changed nothing.

A node now also counts as overloaded if its writes wait 150 ms, and twice as long as its neighbours', for 3 s. It gives up a part of its leaders even in a move, and is given none for a minute.
The gain is shown only in the simulator. On real machines the rule fired for machines that their hosts starved, and once for a node whose compilers were busy, which cost the others 9% more leads.

## Controllers and shards

In a simulated move of 24,000 partitions the source's controller used 10 times the CPU of an ordinary node, since each step of the move called for a round. Those rounds are now
eight times rarer, which leaves 4.5 times. Its node also leads fewer partitions, and so does that of a busy group shard, which is now weighed like any partition.

## Seats while nodes are drained

No move, repair or decommission gives a drained node a seat, so they wait if only drained nodes could take one. They
also wait rather than give another zone more than its share of a partition's seats, or than leave drained nodes with most of
them. A new partition names a drained node only if its zone has no other, and only if the other
members make a quorum.

## Eight peers

Four peers left an heir with 50% more leads, not the 25% that was expected: topics are dealt out evenly, and the choice of the least leader then fell into a cycle in which only two peers followed a node.
The table has the busiest heir's expected gain, from the placement of 400 leads a node.

| Nodes, in zones | Four peers | Eight peers | Eight, and among about equal leaders the one that the others follow least |
|---|--:|--:|--:|
| 9 in 3, where a node can have six | 50% | 50% | 17% |
| 12 in 3 | 50% | 38% | 13% |
| 30 in 3 | 50% | 26% | 13% |
| 20 in 1; in 2; in 4 | 50% | 28, 35, 32% | 13, 14, 13% |
| 20 in 3, which are uneven | 50% | 40% | 23% |

A hash picks each heir from the two followers, which adds a point or two at 400 leads. Handing leads out by a count would need the heirs to agree on a list. A busy partition counts as one here.

**Packets.** In the model, with 21 nodes at 350,000 messages a second, one node's network was 72 to 75% busy with four peers and 70 to 78% with eight, in two and three seconds of one seed. Clients' packets are most of that, so it shows only that the cost is small.
`BusyLinks` already spaces a node's envelopes by its number of busy peers. In `tenth`, moved to twelve nodes, the worst wait was 1.33 s with either, and the move took 29 s with four peers and 31 s with eight. Real machines have not been measured.

**Existing realms.** Only new seats follow the ring, and the balancer does not look at it. So an upgrade moves nothing, and partitions keep their four peers until they move to another cluster.

## Details that the manual leaves out

These are as of 0.11.0.

### Drains and decommissions

A drained node leads nothing and has no clients, but still votes and stores. Kafka's tools show its replicas as offline.
In a small realm, a drain usually takes 5 to 20 s. It copies nothing, unless a topic's `min.insync.replicas` cannot spare the node: those
seats go to other nodes first. A node that then goes down keeps its seats for 5 minutes.

Moves, repairs and decommissions wait rather than give a drained node a seat, or crowd a partition into another zone.

| Command | What it does |
|---|---|
| `baton drain NODE...` | Drains the nodes until `undrain`, through restarts too, and waits until they are safe to stop |
| `baton safe-to-stop NODE...` | Exits with 0 if the nodes may be stopped together, and otherwise lists the reasons |
| `baton undrain NODE...` | Puts them back. Their load returns gradually |
| SIGTERM | Drains the node for at most 25 s, answers the writes under way for at most 11 s, stays up to 3 s for those of its leaders, and stops it. It skips the drain if no node can take over. Give a supervisor 40 s before it kills |

Nodes are safe to stop when an operator has drained them, even if they are down, and when they lead nothing, no client depends on them, nobody needs their records, and every
partition keeps a quorum that has caught up, and its `min.insync.replicas`, without them **and without all other drained nodes**. So if a topic needs every node of its cluster in sync, lower that config or add a node before a drain or an upgrade.

The answer is no if a running node or a partition's leader does not answer.

`baton decommission NODE...` drains the nodes, moves their seats to others, and returns when they may be switched off
for good. It works for dead nodes too. It is refused if their seats would not fit on the other disks, or if fewer than three nodes would be left, or fewer than the
replication factor of a topic that the cluster has, keeps standbys of, or a move is to bring. It waits while any partition has no leader. If it is interrupted, run it again, or call it off with `baton undrain`, which also ends a command that still waits.

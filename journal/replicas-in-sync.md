# Replicas in sync

Metadata took every serving member for in sync, and showed only the present leg. A handoff switches first and copies afterwards, so both were false for as long as a copy took.
An operator who [followed Kafka's checks](bugs/empty-replica-shown-in-sync.md) kept 489 of 3,000 records. The rival options below were weighed on paper.

## Who knows that a replica is whole

| Option | Why not |
|---|---|
| The route's `unreleased` | Every change of leader sets it, and it stays set while a member is down. It names no node. A follower that gets a snapshot has a hole in a released leg |
| The leader's tally for the release | A report follows a check of every digest, so members that have everything would be out of sync through a repair |
| A logged list in the route | It needs a feature level, so it would be false in an upgrade. Each change costs a commit and a whole route to every node |
| **Each node reports its own replicas** | Chosen |

A report lists partition ids, and is sent only for a change. A new leader or a renewal costs none. After a link's reset a node sends its whole list, of about 6 bytes a replica.
Each node and each client loop keeps a table with an entry for every replica in the realm.

In a simulated move of 12,000 partitions from 30 nodes to 45, reports cost this much. Each figure is from one run, against the same build with the reports taken out.

| Median node | Without | With |
|---|---|---|
| Idle source: envelopes and kB a second | 161, 14.3 | 163, 14.4 |
| Source in the move: the same, and ms of CPU a second | 1,781, 398, 38 | 1,895, 447, 40 |
| Target in the move | 1,605, 332, 27 | 1,844, 394, 30 |
| The whole move | 43 s | 46 s |

An earlier release makes no reports. Its node counts as in sync in a released leg that names its incarnation, and in a seat that a loan has left it. So it is shown out of sync while a member is down or copying, though it may be whole.

A node that wakes from a pause can reach one peer before it hears from its leader, and would then report itself whole. So a second report to the same incarnation waits 1 s.

## Which replicas are listed

Kafka lists the target and the origin together, and so does a reassignment here. For Baton's own handoffs that would change the list's length through every repair, move and upgrade, which
Terraform takes for another replication factor. So a former holder takes the place of a follower that still copies. The list grows only if no node in it has everything.

The leader is always listed, and is in sync only if it has the history. Keeping Kafka's rule that it always is would show a full set with an emptied node at its head.

By their sources, librdkafka and kafkajs only pass the in-sync set on to the application. librdkafka with `client.rack` rejoins when the racks of a partition's replicas change, as Java does,
so a former holder replaces the member of its own zone. Between clusters whose zones have other names, the racks change up to three times for each partition, so [neither is told racks](bugs/move-rebalances-rack-consumers.md).

An upgrade first listed each drained node in place of its stand-in. That node is no broker and so has no rack, and a librdkafka group rebalanced twice for each of six nodes, where the last release made it do so never.
Racks are hidden only from level 11, which is too late for the upgrade to it. So the stand-in is listed, out of sync, while its lender does not serve.

## Copies that no list shows

A factor below 3 hides members, and no topic shows the internal partitions. A model tester [lost records and group shards](bugs/empty-replica-shown-in-sync.md) through both.
The rule is now that a full in-sync set everywhere means that every partition can spare any one node (`Redundancy`). The rival options were weighed on paper.

| Option | Why not |
|---|---|
| List the lacking member beside the leader | Terraform's provider fails a plan if a topic's lists differ in length, which they would in every restart |
| List it in place of a whole follower | A factor of 1 has none. The racks change, so groups below level 11 would rebalance |
| Show the shards as `__consumer_offsets` | Patterns would match it, and a consumer asks for all topics just as an admin client does. Tools would then fetch it and reassign it. It would not name hidden members either |
| Move every seat off a node that no partition lists | A new node, or any node of a realm without topics, is such a node. Reassigning one small topic would shrink the catalog's quorum |
| **Keep the in-sync set below the factor** | Chosen. No list changes. Sarama, franz-go and kafka-go only pass the set on, too |

The price is that a whole replica is shown out of sync for another's sake, and that a factor of 1 then has an empty set. `kafka-topics` subtracts the replicas that a reassignment adds, so the limit does too.
One partition stands for all internal ones, as `__consumer_offsets` shows only in a check of all topics. Five members with one down can still spare one, so they do not count.

"No partition lists it" cannot be made to mean "it holds nothing" by any of these. Nodes that are switched off together, with no check between them and no SIGTERM, can still take a quorum with them, and the manual says so.
A tool that looks only at the partitions that list the node, as Strimzi's roller does, has the same gap.

## Readiness

`/readyz` waits while a partition is short of this node's copy. Once none is, it never waits again: otherwise the target of a move would be unready for hours.
What the nodes that are up cannot mend was at first excused at once, lest a rollout wait for ever. But a node cannot tell its own cut from its peers' being down, and a cut of 5 s made it ready with a fifth of its records.
Now the excuse needs a minute in which nothing can proceed and the node reaches a majority of its cluster. A node that restarts while another is down may so be ready a minute later.
A node whose own disk is too low for the copy stays unready, as the next stop would cost a second copy and only room mends that.
`baton_ready` still says only whether the node serves, as its alert is for that.

## What remains

A follower on a slow link counts as in sync until it is so far behind that it gets a snapshot, which is 32 MiB at most. A survivor of a partition with no leader leaves the set after 5 s.
Changes are collected for 100 ms, and good news then waits until the link next carries something.

## Details that the manual leaves out

These are as of 0.11.0.

### What Kafka's tools are shown

A node that no partition lists can still keep internal partitions, or the extra copies of a factor below 3. So check again before each next node, or remove several with [`baton decommission`](../docs/operations.md#adding-and-removing-nodes).

| Subject | Rule |
|---|---|
| In sync | A node that serves, has all the history, has caught up since it restarted or lost its leader, and is not [10 s behind](../docs/limits.md#back-pressure). A leader that still copies is not, so the set can be empty. Writes go on meanwhile, and `min.insync.replicas` counts only the copies of new records |
| Copies that are not listed | While one is missing, the in-sync set is kept one below the factor. The oldest topic's partition 0 does the same for the [internal partitions](../docs/architecture.md#the-control-plane), until each can spare a node. `baton status` names the cause, such as a dead node that must be decommissioned |
| Replicas, in a repair, a move or an upgrade | A former holder stands in the place of a follower that still copies, so the list keeps its length. In an upgrade it does so only while it serves. While none of them has everything, as in the move of a topic with one replica, it has all members and former holders |
| Replicas, in a reassignment | The target, and then the nodes that it leaves |
| `offsetLag` in DescribeLogDirs | The offsets that the node has yet to copy |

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

## Readiness

`/readyz` waits while a partition is short of this node's copy, and the nodes that are up can mend that. Once none is, it never waits again: otherwise the target of a move would be unready for hours.
`baton_ready` still says only whether the node serves, as its alert is for that.

## What remains

A follower on a slow link counts as in sync until it is so far behind that it gets a snapshot, which is 32 MiB at most. A survivor of a partition with no leader leaves the set after 5 s.
Changes are collected for 100 ms, and good news then waits until the link next carries something.

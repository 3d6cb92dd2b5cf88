# Members that must rejoin

**Problem.** kafkajs, kafka-go and an idle Sarama follow a coordinator only by rejoining, and kafkajs a leader too. They then forget their positions. Where one has no commit
and starts at the end, it asks for the end again, and skips what came meanwhile. Kafka has that too, but a move changes every leader.

The release of level 5 [gave such a member its old position for the end](bugs/move-skips-uncommitted-partitions.md). ListOffsets names no group, so the answer went to every client of that address and
client id. [Sarama dropped the offsets that it kept elsewhere](bugs/sarama-own-offsets-dropped.md), and read from 0 again. An unrelated client was told that a log of 4,000 ended at 1,000.

## Options

| Option | Verdict |
|---|---|
| Narrow the guess further | No answer serves both a paused member and one with its own offsets. It is deleted, in "Give only true ends, and let a member seek back after a move" |
| Forward a member with no commit until its node must go | **Chosen.** Its connection has seen its OffsetFetch and its commits, so no other node is asked. One that has reconnected counts as having none |
| Forward every such library's members | Not built. Each commit would take a hop more for the whole move, and kafkajs does not get over a killed coordinator |
| Forward kafkajs's fetches | **Chosen.** It finds the leader with no rejoin at its own refresh. The old node may have no replica, so it asks the leader for the end, every 50 to 400 ms |
| Move kafkajs by `preferred_read_replica`, or by a close | By its source, the first stalls a partition for 5 minutes if it does not know that node. The second crashes it if all its brokers close within one poll |
| Give the logged start in OffsetFetch | **Chosen, where no record lies before it.** Elsewhere a paused member that starts at the earliest offset would skip its whole backlog |
| The same for a group that has never committed | It may have read everything, and would do so again at every upgrade. So only up to 100 records, which covers a first record that comes during the rejoin |
| Store that start as a commit | A group that never commits would go back to it at every restart |
| Infer the reset policy from fetches or first commits | Each rule that we tried on paper takes a paused member with a namesake for one that starts at the end. [Counting look-ups against members](bugs/go-start-at-end-skips.md) does not, and was **chosen later** |
| Take it from a ListOffsets on the member's own connection | **Chosen later**, [for kafkajs](bugs/kafkajs-start-at-end-skips.md) |
| Hold writes to those partitions during the rejoin | Sound, and the only way left to close the gap. Not built: a drain changes those leaders at that very time, and one consumer would stall all producers of a partition |

A record that comes while a forwarded poll waits only ends that poll. By kafkajs's source, it would otherwise be handled twice if the client had turned to the leader meanwhile.

A node of level 5 still asks others for a consumer's position, in `Request.Barrier`. It gives clients whatever offset comes back, so the field is kept and the answer is `NOT_FOUND`.

## Measured

Default clients that start at the end, one member to a group, on two topics of 60 partitions. One was empty, and the other had an old record on each. Each partition then got
a record, 0.6 s apart, while three nodes were drained in turn. The machine had three busy cores, so the waits are rough. Nothing was doubled, nothing of the empty topic was skipped, and Sarama skipped nothing.

| Build | Runs | Skipped of 61 on the other topic: two kafkajs groups | kafka-go | Worst delivery, kafkajs; kafka-go |
|---|---|---|---|---|
| Level 5, with its false ends | 1 | 0 | 0 | 12.1 s; 10.3 s |
| True ends, forwarding and the first offset | 1 | 3 and 4 | 13 | 3.1 s; 1.1 s |
| And polls end with the pause | 3 | 17 to 36 | 0 to 2 | 11.1 s; 2.0 s |
| And only the first refused heartbeat waits (**now**) | 2 | 2 to 3 | 0 to 1 | 2.7 s; 0.9 s |

So a drain now skips where the last release did not. In a move under the same load, with `retire` after the last record, no group skipped. With `retire` amid the records,
kafkajs skipped 1 and 4, and kafka-go 1. In an upgrade from level 5, whose nodes end no polls, they skipped 0, 1 and 12. That is one run each.

**Wrong guess.** We took the third row for harm done by ending the polls. But kafkajs sends a heartbeat for each partition of a fetch's answer, and goes on doing so after the first is refused.
Each refusal waited 200 ms for the pause, so a rejoin took 12 s. The last release had that wait too.

**Tests.** `RejoinTest` and `StartingPointTest`. `soDoesOneThatWasPausedBeforeItsFirstFetch` is expected to fail.

## The design as built

kafkajs, kafka-go and a Sarama member that commits nothing follow a coordinator only by rejoining their group, and kafkajs a leader too.
They then forget their positions, and go on from their commits. So the old node forwards them:

| What | Until |
|---|---|
| A member that has a partition with no commit, or has reconnected since it joined | It has commits on all of them, or the node is drained, slow or asked to `retire` |
| kafkajs's fetches, with up to 400 ms more wait | Its own metadata refresh, by default every 5 minutes, or the same |

A rejoin within 2 minutes of a change, or of being sent on, is no rebalance: the generation and the assignments stay, unless the topics' partitions have changed.
From just before it, consumers of that address, user and client id get no records for 1 s, or up to 4 s if several rejoin.
A fetch names no group, so that cannot be narrowed. Their answers still give the true end, and nothing is skipped.

## Details that the manual leaves out

These are as of 0.11.0.

### When a start is known

kafkajs, kafka-go and a Sarama consumer that commits nothing follow a coordinator only by rejoining their group, and kafkajs a leader too.
They then forget their positions, and go on from their commits. So the old node forwards them until they have
commits on all their partitions, or it is drained, slow or asked to `retire`. A rejoin within 2 minutes of a change is no rebalance, unless the topics' partitions have changed.

Where a group member that has rejoined has no commit, and the partition has no record from before its generation, OffsetFetch gives it the partition's first offset.
One that began at the end of older records is given that end. A group that has never committed on the topic gets either only if it is at most 100 records back, and can then read those twice.
A commit of an earlier generation counts only where the partition was empty. A reset does not count, but kafkajs's `admin.setOffsets` is a member's commit.

Nodes learn where a member began from the first look-ups and fetches of its client id, so give each consumer its own. As Sarama requires, a group must not share its `Client` with another consumer. The start stays unknown if:

- a consumer of that client id starts elsewhere in the partition at about the same time,
- the partition's leader or the group's coordinator changes in the member's first second or so,
- it is kafka-go, whose fetches cannot be told from those of a consumer outside the group,
- it is Sarama, and its coordinator leads none of its partitions that have records and no commit,
- it is Sarama, and was paused before its first fetch, or began over 5 s after it asked for its commits, or
- it is kafkajs, and has neither the default assignor nor the default client id.

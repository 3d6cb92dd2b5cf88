# Committed offsets live in the data partition

**Problem.** During a move a group's coordinator and its partitions are in different clusters, in
every combination. An offset must never be lost, stale or rewound. Tools that copy offsets between
clusters have written stale ones, and ones beyond the target's end.

**Options.** Offsets in the group's shard, as in Kafka, make a partition's state move in two pieces at
two times, and send all commits through 32 logs. In the partition's own log they move at the instant
of its seal, and spread over all nodes. We chose that. The price is a read for each partition in
OffsetFetch, and a fence against deposed coordinators.

**The token.** A generation or member epoch cannot order commits: it restarts when an empty group is
swept, and one that was never logged can pass validation. The coordinator stamps (shard epoch,
counter) instead. The partition refuses a lower token, and a read raises its fence.

**Keeping order across a handoff.** A pipelined commit that the old coordinator has sent can be fenced
by the new one, after the client's next commit has gone there.

| Option | Verdict |
|---|---|
| Return an error | Java's async commit reports it, and librdkafka repeats it after newer ones |
| Stamp it again at the new coordinator | It overtakes its successor, and rewinds |
| One request in flight for each connection and shard | Safe to repeat, and what Kafka does. But a client could commit only once a round trip |
| The same, and commits that queue up are merged | **Chosen.** In a test, 101 pipelined commits made 3 partition writes |

A commit costs 2.6 to 3.4 µs in this module (four warm rounds of 300,000 against the test fakes,
encoding included), and writes nothing to the shard.

**Wrong guesses.**

- *Refuse a member's older connection.* kafkajs and others share one connection to each broker, so a
  member comes back to an older one when that node becomes its coordinator. It would be refused for
  ever, and so would a new connection on a node whose clock is slow. Now age counts only for a
  forwarded commit, which the client cures by finding its coordinator, or between two connections to
  the coordinator's own node.
- *A superseded commit is a success.* That holds only if the winner came later. A deposed coordinator
  can be given a commit after its successor has acknowledged another, and would acknowledge and drop
  it. Success now needs a quorum to confirm the term.
- *Ten seconds after a change of coordinator is the only time that clients replay.* They also do after
  changing connection, which shedding delays, and after a commit that failed on a partition's
  failover. Each starts the guard.
- *A new creation id is enough to delete a group.* A deposed coordinator could still store, and
  acknowledge, a commit under the old id. Deletion fences the group's partitions first.

**Open.** A consumer that uses `assign` sends no heartbeat, so only an error to a commit can move it,
and Java's async commit shows that error to the application. We do that only when its node is about
to be switched off.

## What a commit costs

A profile showed the groups' own code at about 2% of a node's CPU under many commits. The rest was sockets, the journal and replication, for one entry in each partition.

| Change | Verdict |
|---|---|
| One call for each node | Not built. Calls share their link's envelope already, and a member's few partitions seldom share a leader |
| Fold a commit from its bytes, and overwrite the last in place | **Kept.** Parsing the entry on three replicas was 23% of all bytes allocated |
| Acknowledge an unchanged offset from memory | Wrong: a deposed coordinator would acknowledge what its successor has replaced |
| The same after a proof of the term, which a shard's commits share | **Kept**, for members only. It gains nothing for a client that commits only what is new |

Both together, in three alternating runs of `SECONDS_TIMED=4 scripts/measure commit --warm-up 10s` on 20 cores: 53, 50 and 62 µs before, and 32, 44 and 35 after. A commit allocates
6.2 KB, from 12.1. That load commits automatically every 25 ms, so many of its offsets are unchanged. The two were not timed apart.

## A commit of 1,200 partitions

Kafka takes 3.8 µs for an offset, as it appends one batch to one log. Here three nodes and a Java consumer on four crowded cores took 19 to 29 ms for the commit, or 16 to 24 µs. Each node leads 400 of its entries and follows 800.

| Share of a protocol loop's samples, % | The coordinator's node | The two others |
|---|--:|--:|
| Replication (`core/leg`) | 39 | 46, 48 |
| Links and their sockets | 22 | 27, 24 |
| The fold | 5 | 7, 6 |
| Calls and routes | 8 | 2, 3 |
| `groups` | 9 | |

The client loop adds a seventeenth of the coordinator's loop. So the port and the groups' code are about 6% of the whole, and tuning them was not tried. The rest is the price of any entry.
The coordinator's first turn, which makes all 1,200 calls before any is sent, is a quarter of its loop's time.

Kafka's figure needs one entry in the group's shard, an answer at its commit, and the partitions' entries afterwards. That was not built. A partition's refusals would come after the answer,
and a seal would no longer carry all of its partition's offsets.

## A slow link

On real machines deliveries waited up to 8 s for commits, while no write waited 1.5 s and no node was down. A write needs either of two links, and a commit one particular link. With one link of three nodes
narrowed to 4 Mbit/s under 4,000 messages a second, the worst acknowledgement took 0.24 s and the worst delivery 3.75 s, which is the same picture. Whether those machines had such a link is not known.

| Option | Verdict |
|---|---|
| Let calls pass entries in the outbox | Not built. The queue is in the socket and the network |
| Send every overdue commit again | Doubles the commits of a leader that is merely busy |
| Try one through another member every 50 ms, and keep to whichever way wins | **Chosen.** The worst delivery took 0.28 s |

## Stamping once

At first the client's node repeated any commit whose outcome was unknown, to spare the client an error.
The simulator rewound an acknowledged offset that way: 344 was stored and its answer lost, 348 was
acknowledged over another connection, and the next coordinator gave 344 a newer token. Now a commit goes
to the next coordinator only if no partition can have stored it: it was never sent, or that partition
answered `FENCED`. That covers a handoff. The price is an error for commits in flight on a link that is
reset, also when the other node was only slow.

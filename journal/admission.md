# Admission on an overloaded node

**Problem.** A real node that was given 2.5 times its load filled a 2 GB heap. Replication waited 1.6 to 3 s behind client work, so its peers
called it slow, and writes timed out. The only limit counted wire bytes, 128 MiB of them, which is seconds of small requests. The protocol loop
ran all that had arrived before it read its peers again.

**Now** a client loop hands over a bounded amount of work, and more as receipts come back. A receipt is one task for each 32 units, so a node
that keeps up pays no atomic and no timer for this. The rest stays unparsed, and is taken in fair turns (`Admission`). Writes in flight have a
bound of their own, which also bounds forwarded calls and what a quorum's outboxes hold. The throttle already bounds the other outboxes.

| Option | Why not |
|---|---|
| Refuse the excess | Each refusal costs a parse, and comes back as a retry |
| Slice the protocol loop's queue | The queue still holds parsed requests, in the order of arrival, so a quiet client waits behind the flood |
| Size the window of writes by their delay | A slow disk or a distant quorum would shrink it on a node that is not overloaded. Not built |
| Shares for each topic | The request would have to be parsed before it waits. Not built |

**Wrong guess: plain start-time fair queueing favours a quiet client.** With turns of equal size, all waiting connections have the same tag, and
the quiet one joins behind them. In `AdmissionTest` it waited for 15,036 requests. It may now save up two turns, and waits for under 1,500.

**Wrong guess: one bound fits both layouts of threads.** Where the protocol loop also serves the sockets, it takes a batch in every second round
of a turn, so it has a smaller bound.

## Figures

`scripts/measure overload`, untrained, 15 s, with three nodes on two cores, and so no client loops. The machine had 32 cores and a load average of
50 to 95, and one build's peak varied from 28,000 to 54,000 a second. So the shares say little, and no run shows the collapse of the real node.

| Connections | Bound | Carried a second | Share of that run's peak | Another topic: median commit, worst wait |
|--:|--:|--:|--:|--:|
| 9,000 | None, an earlier build | 33,000 | 77% | 2.5 s, 8.5 s |
| 9,000 | 1,024 | 37,000 | 109% | 1.8 s, 7.9 s |
| 9,000 | 128 | 49,000 | not run | 0.26 s, 3.8 s |
| 2,000 | None | 44,000; 46,000 | 157%; 154% | 0.35 s, 1.4 s; 0.30 s, 1.1 s |
| 2,000 | 384 | 37,000 | 76% | 0.47 s, 1.8 s |
| 2,000 | 128 | 34,000; 38,000; 36,000 | 122%; 120%; 66% | 0.27 s, 2.0 s; 0.23 s, 1.4 s; 0.29 s, 1.7 s |

With 2,000 connections the bound cost about a fifth of the rate and gained nothing, probably because long turns batch better. It was kept for
what it does with 9,000. There a connection's share is about five requests a second, which the other topic's producers exceed. They are then held
back like the flood, so their wait is a miss. A node with more cores has larger shares, and is yet to be measured.

## The order of service

An overloaded node lets requests wait in their sockets, and serves replication first. Writes, commits and other requests queue apart.
The oldest goes first, up to 64 units for a connection in each round, and an eighth of the work goes to the quietest. A quiet client can still wait for a flood's first round. A new connection's first 16 requests keep its place in the queue. A request is one **unit of work**, and one more for each 2 KiB and each 64
fields. Metadata for all topics is one more for each 32.

## Details that the manual leaves out

These are as of 0.11.0.

### Limits on a request

| Limit | Value |
|---|---|
| Connections to a node | 100,000, one for each 16 KiB of heap, or its limit of open files less 4,000 (or a quarter, if that is fewer), whichever is least |
| Before a [login](../docs/security.md#users) | 10 s, not counting its waits for the node; one attempt; requests of 4 KiB; SASL tokens of 1 KiB. With OAUTHBEARER, a token may have 32 KiB |
| The admin port | 128 connections, each with one request of 256 KiB, for 20 s. A node answers within 10 s. Requests that first check the whole realm, such as `move start`, get 35 s more |
| Selecting topics | 1,000 names or patterns in a move, and 1,000 patterns with a `*` in a `verify` or a report |

| Limit | Value | Past it |
|---|---|---|
| Size | A 32nd of the heap, up to 32 MiB, arriving within 30 s. Produce: an eighth up to 32 MiB, or else a tenth up to 100 MiB. ListGroups: 64 KiB | The connection is closed, once earlier requests are answered |
| Fields | 250,000, which is about 20,000 topics, or one for each 2 KiB of a heap under 512 MiB | The connection is closed |
| Repeated names or partitions in one array, in requests that change topics, configs or groups, and in OffsetForLeaderEpoch and DescribeLogDirs | 100. Of different names, 2,000 pairs may have equal hashes | The connection is closed |
| Partitions of one consumer, in topics of 20 or more | 100,000, or one for each 5 KiB of a heap under 512 MiB | The connection is closed: give the group more members |
| One record or Snappy chunk, decompressed, or the batches once scheduled records are split off | A 32nd of the heap, up to 32 MiB | The batch is refused |
| Headers of one record, in a batch that has scheduled records | 10,000 | `INVALID_RECORD` |
| A change of users or ACLs | 1,000 users, or 1 MiB | It is refused |
| Refusals that one admin answer explains | 1,000 | The rest have only their codes |

### Queues

The port serves mostly the oldest request first. Writes, commits, logins and other requests queue apart. A request is one **unit of work**, and one more for each 2 KiB and each 64 fields.

| Limit | Value | Past it |
|---|---|---|
| In flight on a connection | 256 requests or 32 MiB, or 64 KiB of unread answers beyond the socket's buffer | Reading from it pauses |
| Behind a JoinGroup or SyncGroup that waits | 16 KiB of requests, and no Produce or listing | Reading from it pauses. So it does for a Fetch of over 512 bytes behind another |
| Queueing in a busy node's network, or for a client thread's CPU | About 2 ms | A consumer's answers of up to 64 KiB come up to 200 ms apart, not 8. A lone record does not wait |
| Parsing for one connection | 2,000 fields, or 128 KiB of records that expand over 16 times, in a millisecond | Reading from it pauses |
| In flight on a node | An eighth of the heap, up to 128 MiB; 1,024 units of work not yet started, or 16,384 units of unanswered writes, and 1,024 while the node is short | Connections take turns. A large request is read once it fits, or half of the room is free |
| Records read for clients, until they are written to a socket | A sixteenth of the heap, up to 256 MiB, and one batch | Reads take turns, and fetches get 256 KiB or one batch. After 2 s and its own wait, a fetch is answered empty and keeps its place |
| Look-ups by time | 16 at a time on each client thread | The rest wait, in order |
| Partitions named by fetches and look-ups of over 512 bytes, at 16 times their size, Produce requests that are larger than others may be, at 3 times, and listings of log folders, producers, groups, ACLs or users, at 8 MiB each | An eighth of the heap, up to 512 MiB | Later ones wait, and long polls end after 100 ms |
| Unread answers on a node | An eighth of the heap, up to 256 MiB, **outside the heap** | From half of it, fetches get small answers. Then answers over 16 KiB wait, and so do requests that may have them |
| Uncommitted records of a node's leaders | A sixteenth of its heap, up to 256 MiB, or of what is free on a member's disk. A partition may have half | They wait, in order. A batch that alone is over the disk's share gets `KAFKA_STORAGE_ERROR` |
| Records that wait for that | An eighth of the heap, up to 512 MiB | `NOT_ENOUGH_REPLICAS` |
| Scheduled messages that are being delivered | A 32nd of the heap, up to 128 MiB, or one message | Partitions take turns |
| Requests on a node that wait for a leader | 200,000, for 2 s each, or 10 s for [a producer that a retry harms](../docs/clients.md#when-a-partition-moves). Records get an eighth of the heap | They are refused. Once one write has waited in vain, so are that partition's next |
| Searches of the log for a retried batch | Four at a time on each client thread, of 32 MiB, or 256 MiB for a forgotten producer's recent batch. 1,000 may wait, for 250 ms | [The retry has no offset, or fails](../docs/guarantees.md#3-a-retry-is-stored-at-most-once) |
| New records that wait for a busy client thread | 8 MiB, beside the latest 4 MiB that it keeps. Their chunks take up to a third more, and 1 MiB of spares | Its consumers read them from the store |
| Partitions in a node's fetch sessions | 500,000, or one for each 2 KiB of heap. In one session, 64 KiB of names that do not exist | Fetches are served without a session |
| Notes of [where group members start](../docs/clients.md#when-a-member-must-rejoin) | 4,096 for a partition, and a 128th of the heap at 64 bytes each | The oldest are forgotten, and those starts stay unknown |

While others wait for room, a client loses its connection if, at its pace in the last half second, it would take over 5 s
to send its request or read its answer. A stall of the node does not count against it.

A client that opens more connections gets more turns, unless it has a quota.

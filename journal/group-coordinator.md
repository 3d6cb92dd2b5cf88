# Group membership runs on Kafka's coordinator classes

**Problem.** Unmodified clients expect the classic and KIP-848 protocols in every detail. Kafka's
implementation is about 14,000 lines. Ours must run on one thread, under a simulated clock, and move
between clusters without a rebalance.

| Option | Verdict |
|---|---|
| Write both protocols | Most control, but each deviation is a client bug that we would meet in the field |
| `GroupCoordinatorService` | Brings its own threads and Kafka's storage types, and stores every commit |
| `GroupCoordinatorShard` | **Chosen.** No thread, takes our clock and timers, and returns keyed records. A prototype needed 83 lines |

It is internal API, so its version is pinned and only the `groups` module sees it. Its records are
keyed, so the last value of each key is a snapshot, and a shard moves like any partition.

**Numbers.** One run each on a busy 32-core machine, against the test fakes, except where a range
gives three runs.

| Opening a shard | Time |
|---|---|
| Empty, in a cold JVM | 371 to 492 ms |
| Empty, after a rehearsal at start-up (which takes 498 to 569 ms on another thread) | 9 to 12 ms |
| 280 KIP-848 groups of 4 members, the first time | 50 ms |
| The same, warm | 10 ms |

With 8,000 topics, copying them into Kafka's image cost more than the groups did: 107 ms in one task when cold, and 8 to 47 ms at each change of the
catalog. The image is now a view, and keys load 128 a turn. For 280 groups in 2,801 keys, against the fakes on a loaded machine, the longest turn took 3 to 13 ms
of CPU, and a change under 1 ms after the first.

| Bytes allocated on three real nodes, in all | 0.1.0 | Requests as objects, timers put off in place, no records built | With entries encoded once too |
|---|---|---|---|
| A commit of one partition | 18,074 | 12,258 | 7,523 |
| Of three | 33,483 | 27,684 | 17,718 |
| A classic heartbeat | 4,944 | 1,560 | 1,405 |
| A KIP-848 heartbeat | 6,187 | 1,671 | 1,510 |

**What the shard class does not do for us.**

- It trusts its topic image. A coordinator on a node whose catalog lags would revoke the partitions
  of a topic that it has not heard of. A quorum read of the catalog at every open would put the
  catalog inside every handoff. So the shard logs the catalog version that it acted on, and only a
  coordinator that is behind that version waits.
- It hashes each partition's racks into a group's metadata, so true racks would start a rebalance at
  every move. We report none.
- It logs a classic group only when a rebalance ends. A member that left just before a handoff came
  back to life, and its partitions would have gone unread for a session timeout. We log departures.
- It completes join and sync futures in the middle of an operation, before their records exist, and
  never completes one that the member has repeated.
- It draws classic member ids from `UUID.randomUUID()`, with no hook. A simulation that joins classic
  groups is not exactly repeatable.

**Sessions across terms.** It starts every session anew at load, so a dead member kept its partitions for 214 s through repeated failovers.

| Option | Verdict |
|---|---|
| Log each heartbeat | 12,000 writes a second at Northwind |
| Hand the deadlines over at the seal | Does nothing for a failover |
| Log a wall-clock deadline for overdue members | Needs clocks to agree, and an outage would evict the living |
| Log overdue members, against a clock that runs only while there is a coordinator (`Silences`) | **Chosen.** No write while all keep time. Each change adds up to 2 s, and the first up to a third of the timeout |

Terms of under 5 s still evict nobody, since a living member needs that long to find the coordinator.

**Wrong guess.** The plan was to keep Kafka's expiry sweep, and to list, describe and delete groups
that have only offsets ourselves. Turning the sweep off and making such groups known to Kafka's class
at load, by an empty commit, left one code path for all of them.

## Details that the manual leaves out

These are as of 0.11.0.

### Limits and settings

| Limit | Value | Past it |
|---|---|---|
| Committed offsets | 64 MiB on a partition, at about 70 bytes each. An eighth of a node's heap, at about 270 bytes each, and a quarter of that on one partition | A new group's commit, or one with longer metadata, gets `INVALID_COMMIT_OFFSET_SIZE` |
| Their growth on a node | A 128th of its heap in a second | `COORDINATOR_LOAD_IN_PROGRESS` |
| Groups and members | 10,000 members in a group. A sixteenth of a node's heap, at about 1.5 kB a member, and more for each of its topics, partitions and assignors. A [group shard](../docs/kafka-compatibility.md#consumer-groups) may have a quarter of that, and 200,000 keys, of which a group or a KIP-848 member takes up to four | Newcomers get `GROUP_MAX_SIZE_REACHED`. At twice a shard's share, so do large joins and assignments |
| What coordinators hold besides | An eighth of a node's heap, and all but classic members' lists of topics count towards the shard's quarter. A KIP-848 group takes about 500 bytes for a topic and 170 for a partition | The same |
| Groups that a node loads, if nodes with larger heaps have logged more | A third of its heap, and one shard | Further shards, but for small ones, answer `COORDINATOR_LOAD_IN_PROGRESS` until members have gone. The log names them |
| A regular expression | 50,000 steps with its repeats written out, 2,000 alternatives, optional repeats, brackets and anchors together, and 100 levels. With `(?i)`, only ASCII | `INVALID_REGULAR_EXPRESSION` |
| An answer that lists or describes groups, or gives offsets | An eighth of the heap, and a 32nd from one shard. A partition counts as 64 bytes and its metadata. Answers over 32 KiB take turns | `MESSAGE_TOO_LARGE` |
| A string that is not UTF-8 | 32,767 bytes, of which each bad byte takes three | The connection is closed |
| A group request, and one change to a group | 4 MiB, and 8 MiB | It is refused |

At a node's limit, only the partitions or shards that have more than an equal share refuse. From one and a half times
the limit on offsets, all do.

Group settings have Kafka 4.4's defaults, except for these:

| Setting | Baton | Kafka | Why |
|---|---|---|---|
| Wait for more members of a new classic group | 200 ms, extended while they keep coming | 3 s | A lone consumer starts at once |
| KIP-848 heartbeat interval | 3 s | 5 s | Changes of coordinator spread at this pace |
| Least time between KIP-848 assignments | None | 1 s | A new coordinator's clock may be behind |
| Offset retention | For ever | 7 days | A dormant group never loses its place |

### Differences from Kafka

- A change of coordinator causes no rebalance, but a classic rebalance that is under way starts again. Its members keep
  their ids and their partitions.
- A listing is whole, or fails. It can repeat groups for 2 s after a change, and while a node cannot reach their
  coordinator.
- A group member's session timeout keeps running across a change of
  coordinator. Kafka starts it anew.
- A commit whose outcome is unknown, or that [may be older](../docs/architecture.md#an-offset-commit) than the stored one, gets
  a retriable error.
- An offset is read without its leader epoch if that does not fit the partition, so offsets can be copied from another cluster.
  A commit whose epoch [may be a deleted topic's](leader-epochs.md#epochs-in-commits) gets `INVALID_COMMIT_OFFSET_SIZE`. To set such an offset, leave the epoch out.
- OffsetFetch fails for the whole group while any partition that it asks for is out of reach. Up to version 7, each
  partition carries the group's error too. librdkafka gets `UNSTABLE_OFFSET_COMMIT` for each partition instead, as it
  may not repeat the others.
- Offsets last until they, their group or their topic are deleted. Groups with no members and no offsets are deleted
  every 10 minutes.

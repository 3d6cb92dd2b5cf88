# Leader epochs: noticing a restore, without Java's race at every move

## The problem

Model testers showed two bugs that pull in opposite directions.

1. **A restore was hidden.** All nodes went back to snapshots at offset 10, under a Java consumer at 110. It skipped 100 of the next 150 records. On Kafka it logs a
   truncation and skips none. OffsetForLeaderEpoch said that no epoch ends before the log does, because fetches showed newer batches under the epoch that the consumer knew.
2. **Validation is a race.** In Java's KIP-848 consumer the network thread marks a position as in need of validation, while `poll()` decodes that partition's records.
   `poll()` throws, the records that it had gathered are dropped, and `close()` commits past them. Kafka has this too, but a move changes every leader.

## What the clients do

This was read in Kafka's trunk and in librdkafka.

- Java validates only if both the position and the present leader have an epoch (`validatePosition`). The first comes from the last batch, and must be there *before* a crash.
  The second comes from Metadata or a hint, and can be given *afterwards*.
- A hint cannot start the race. It answers a fetch, and Java fetches no partition of which it holds records.
- Java and librdkafka ignore Metadata with a lower epoch than they know. An epoch of -1 makes Java forget its own.
- kafka-python 2.3 sends the epoch of its position where the leader's belongs.

## The options

All three give true ends. Each was built, and ran both testers' cases three times on three shared cores. In the second, 24 slow KIP-848 groups read 90 partitions while one node of three stops.

| Option | New records skipped after the restore, of 150 | Exceptions from `poll()` | Records skipped by them |
|---|---|---|---|
| Show every epoch, as Kafka does | 0, 0, 0 | 6, 5, 2 | 39, 18, 15 |
| Give Java 4 batches without epochs | 100, 100, 100 | 0, 0, 0 | 0, 0, 0 |
| **Leave epochs out of Java 4's Metadata, but for a day after a break** | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

The second would also take the epochs out of commits, which guard against repeats and recreated topics.

The rivals are the commits "Try showing Java every leader epoch, as Kafka does" and "Try giving Java 4 batches without leader epochs".

| Not built | Why |
|---|---|
| Leaving epochs out of batches only during a move or drain | The race needs only the *previous* batch to have had one |
| Not offering OffsetForLeaderEpoch | Java validates anyway at a node that it has not met, which is every node of a target |
| Validating by hints alone, never showing an epoch | The refresh that follows a hint erases the epoch, and cancels the validation |
| A gap in the offsets after every whole restart | It would reach every library, but each loss of power would add 10^14 to every lag |

## The design

- A leader's `Open` notes its epoch's first offset in the fold (`EpochStarts`), so the table moves with the partition. Batches carry their true epochs.
- If most members have restarted, the epoch jumps to the clock. With a step of one, a consumer that knew a forgotten epoch would ignore Metadata, or take an equal epoch for its own. Kafka has both faults.
- A fetch from before such a restart is fenced, for libraries that validate, also when its read has waited for the election.
- Java 4 is shown epochs only for a day after a restart or a recreation (`PositionChecks`).
- With true ends, an offset that was copied from another cluster with its epoch would send a consumer back. So a commit is read without an epoch that ended before it, unless a restart followed.

## Wrong guesses

- That the rule could be kept to KIP-848 members. Metadata comes by any connection to any node, and says nothing of groups. If only some answers lacked epochs, each of the others would start the race for every partition.
  So it covers every Java 4 connection that is not known to be a producer's.
- That true ends could do librdkafka no harm. In a run of the client test on an overloaded machine, it then delivered five records twice during an upgrade. The cause was read in its source, and not traced in that run:
  while a validation is under way, a fetch in flight advances the position, and the next Metadata makes that the position to compare. The answer for the earlier epoch then lies below it, and it seeks back.
  Fencing every older fetch, as Kafka does, would pause it at each handoff, and still leave the race after two changes in a row. So, as in the last release, it gets no bound for an epoch that no restart has followed.
  That is the one answer here that is not the true end.
- That every old epoch could be fenced. kafka-python would send the same one for good.

## What is left

- For a day after a loss of power or a recreation, a change of leader exposes the race as on Kafka. So it does below feature level 6, and for the previews of that consumer in Java 3.7 to 3.9.
- A Java 4 consumer that stays away for more than that day notices nothing. A member loses its session long before, and starts from its group's commits.
- Without epochs, Java 4 takes outdated Metadata for true, as libraries without epochs always have, and does not back off between refreshes. What that costs in a large realm was not measured.
- kafkajs, kafka-go, Sarama and kafka-python validate nothing, and skip after a restore as on Kafka.

**Tests.** `LeaderEpochStoriesTest` and `LeaderEpochsTest`.

## Epochs in commits

An offset is read without its leader epoch while its partition has not reached that or has ended it earlier, so offsets can be copied from
another cluster. Where it may be a position in a deleted topic of the same name, its commit gets
`INVALID_COMMIT_OFFSET_SIZE`. In a topic whose [epochs start above a deleted one's](../docs/kafka-compatibility.md#leader-epochs), that is any epoch below its first,
but for a 0 from the Go libraries, which send that for none. Otherwise it is a
higher one: a member's if any topic was deleted before this one was created, and anyone's if idempotent producers wrote to a deleted topic of this name. To set an offset there, leave the epoch out.

## The design as built

librdkafka can deliver records twice if a fetch overtakes its validation. So it is given the highest possible offset for an epoch that neither event has followed.

A partition remembers the ends of its last 64 epochs that had records. An older epoch is said to last until the next that it remembers.

## Details that the manual leaves out

These are as of 0.11.0.

### What clients see

| Event | Epochs afterwards | The consumer goes on from |
|---|---|---|
| A topic is deleted and created again | Above the deleted topic's, for the last 1,000 names | The new topic's start |
| Most of a partition's members restart together, and were [restored](../docs/recovery.md#backups) | At least the seconds since 2025, after any such restart | The end of the restored records |

Validation can make Java's KIP-848 consumer throw from `poll()`, after which its group may skip records. So Metadata gives Java 4
an epoch of -1, except for a day after one of those events. Within that day, a change of leader exposes it as on Kafka. Later, each connection's first fetch gets
`FENCED_LEADER_EPOCH` with the epoch, so that a consumer that was away validates too. A connection that has produced, or whose client id starts with `producer-`, always gets epochs.

An epoch can rise while its leader stays. A fetch of librdkafka then gets `FENCED_LEADER_EPOCH` once, which pauses that partition for its `fetch.error.backoff.ms`.

# The transaction coordinator

**Problem.** A transaction spans partitions and a group, which a move hands over one by one. No seal may wait for it, and no planned step may abort it or fail
a request. Kafka's coordinator is Scala on `ReplicaManager`, so unlike its group coordinator it cannot be borrowed.

## Where the decision lives

Only the last was built.

| Option | Verdict |
|---|---|
| Participants only in memory | A failover aborts what is open, Flink's checkpoints included |
| Internal partitions of their own | Placement, moves, recovery and budgets would each get a new case |
| A row for each transactional id, in the group shard of its name | **Chosen.** One entry decides, and the handoff carries it |

The row keeps a decision until every participant has committed its marker. Clearing that rides on the row's next write, so a transaction costs its shard two
entries, against Kafka's three, and the next one need not wait for the markers. What must wait goes back to the client's node, which repeats it every 10 ms.
Kafka answers `CONCURRENT_TRANSACTIONS`, after which Java sleeps for 20 to 100 ms.

## Where pending offsets live

Committed offsets are in [the data partitions](commits-in-the-partition.md), and the first design put pending ones there too. Only the second was built.

| | In each data partition | In the group's shard (**chosen**) |
|---|---|---|
| Entries for n offsets | 2n | n + 2 |
| A rebalance races an offset | Two logs, ordered by a fence | One log |
| A deposed coordinator's offset | May arrive superseded, and must be stamped again | Fails to commit |
| The data partition's fold | A table of pending offsets | One flag, `Commit.decided`, which passes the fence |
| A partition with no room for a new group | Refuses before the commit | [Must be asked first](bugs/committed-offset-silently-dropped.md) |
| The group's shard is lost for good | Pending offsets survive | They are lost |

## Late requests

Before KIP-890 nothing in EndTxn names its transaction, so a late one commits half of the next (KAFKA-17754). Forwarding makes that likelier than on Kafka.
`RequestOrder` applies the rule for [late commits](late-commits.md), with a number for each request, as a node may repeat its own. A producer that turns to a
connection which it already had pays once: Java with a retry after 100 ms, and other libraries with a probe of 200 ms, as kafkajs never repeats EndTxn.

- InitProducerId is compared only with the last InitProducerId. Against every request, a busy zombie would keep its successor out for ever.
- KIP-890 does not spare TxnOffsetCommit the rule: a late copy can replace a later offset of the same transaction.
- After an abort that keeps the epoch, a TxnOffsetCommit must be [newer than that abort too](bugs/aborted-offset-joins-next-transaction.md).
- Serials begin with the shard's epoch. `Begin` goes out beside the write that enrols it, so a deposed coordinator can use a serial that it never logs.

**A wrong guess.** *A group's shard can tell from its row which transactions have ended.* A marker that overtook a transaction's first offset found nothing to note.
The offset was then acknowledged, and later aborted though its transaction had committed. Requests now watch for markers while they wait for their enrolment,
which also made the flag in the row needless.

## Evidence

Nineteen one-line changes each removed a rule from the coordinator. The unit tests missed two. Writing the test for one of those showed the wrong guess above.
All nineteen now fail a test.

## Speed

[The comparison](../docs/performance.md#transactions) with Kafka gave 10 to 60 times its rate, where the goal was twice. Counting syncs in a row predicts about
2.5: two for a KIP-890 transaction, against five. The rest is mostly Kafka's sleeps while the last transaction completes, and a warm-up of 8 s leaves it colder
than a trained Baton. A producer that pauses between transactions would see little of that.

So Java 4.4 ran again with `retry.backoff.ms=1`, and Kafka with `add.partitions.to.txn.retry.backoff.ms=1`, on 3 cores of a busy machine with Baton untrained.
In the first run the host stole up to a fifth of the CPU.

| Transactions a second | Baton | Kafka with fsync and short sleeps |
|---|---|---|
| 1 partition | 19, 66, 84 | 3, 18, 17 |
| 3 partitions | 15, 54, 48 | 2, 10, 14 |
| 1 partition and an offset | 14, 51, 66 | 2, 14, 14 |
| 3 partitions and an offset | 10, 46, 51 | 2, 11, 11 |

**A wrong guess.** *Markers keep a lone producer's nodes busy enough for `PacedLoop` to keep its beat, which then sets the pace.* With the beat off, Java 4.4's four
shapes gave 237, 249, 201 and 150 a second, then 239, 198, 164 and 171, and 113, 87, 74 and 57 in a run that waited for the host's CPUs. With it they gave
277 to 326, 192 to 220, 163 to 246 and 123 to 145. At most the last shape gains, by a fifth, so the beat stays.

**Not tried.** An old client's offset waits for a write, a proof and another write. AddOffsetsToTxn could be answered after a proof alone.

## The rules, and what each prevents

| Rule | Otherwise |
|---|---|
| No batch is written before its enrolment commits | The commit omits that partition, or a forged batch fences a producer |
| Markers go once the decision has committed, and it is kept until they all have | The next coordinator aborts the other half |
| A marker ends only the transaction that it names, and the next waits for it (`MarkerWaits`) | A repeat ends the next one, or a batch joins the last |
| A participant asks about what stays open. It is enrolled if that is current, and else aborts unless a marker is owed (`NodeRequests`) | A coordinator's crash stops `read_committed` readers for good |
| "Abort" and "fenced" need a quorum's proof | A deposed coordinator aborts what its successor has committed |
| A request must be known to be newer than the last, unless its epoch shows that (`RequestOrder`) | A paused node's old EndTxn commits half of the next transaction |
| A group member is validated in the step that logs its offset. OffsetFetch asks the coordinator about pending ones | Two members process the same input |
| Offsets keep their place in the order of commits, and pass later coordinators' fences | A move drops them, or a repeated marker rewinds |
| Only the coordinator times out, in time that passes only while it runs (`ServedClock`) | A cut tears a commit, or a wrong clock aborts one |
| Markers pass full disks and budgets. An open transaction's records never expire, and its producer is not forgotten | A commit is partial, or a retry is stored twice |
| A fetch takes its stable offset and its aborts from a state that covers its batches (`Reader`, `Watchers`) | A store or a port that is ahead of that state shows uncommitted records |
| Compaction stops at the stable offset, and drops aborted batches and markers before it maps keys (`CommittedBatches`) | A write that aborts erases the committed value |

## Details that the manual leaves out

These are as of 0.11.0.

### Limits

| Limit | Value | Past it |
|---|---|---|
| `transaction.timeout.ms` | An hour. Time without a coordinator does not count | `INVALID_TRANSACTION_TIMEOUT` |
| A transactional id | 1,024 bytes | `INVALID_REQUEST` |
| Transactional ids | 20,000 in each of the 32 group shards. At about 1 kB each, a 128th of the heap in a shard, and an eighth in those that a node leads. An idle id goes after 7 days, or after an hour if room is short | A new one gets `POLICY_VIOLATION`, and the log says why |
| Ids that have sent offsets to a shard's groups | The same, but a 32nd on a node | A new one's offsets get `INVALID_COMMIT_OFFSET_SIZE` |
| Unfinished transactions, with their partitions and pending offsets | A 32nd of the heap in a shard, and a 16th on a node | Further ones wait, as do further partitions and offsets |
| Pending offsets on a partition | They count as [committed ones](../docs/limits.md#groups), also for an hour after an abort. A new leader stores them beyond its limit | `INVALID_COMMIT_OFFSET_SIZE`, before the commit |
| Partitions in a transaction | 20,000 | `TRANSACTION_ABORTABLE`, or `POLICY_VIOLATION` before KIP-890 |
| An id's pending offsets in a shard | 4 MiB, at 100 bytes each with group id and metadata on top | `INVALID_COMMIT_OFFSET_SIZE` |
| An id's ended transactions whose markers have yet to arrive | 16 | Its next one waits |
| Open transactions in a partition | 10,000 | A new one gets a retriable error |
| Transactions in all of a node's replicas | A 32nd of its heap: about 500 bytes for each that is open, 64 for a long aborted one, and up to 40 kB a partition for those that ended last | Partitions with more than an equal share forget ended ones at their next marker. If the others alone take that much, those partitions give new ones a retriable error |
| Requests that wait for the marker of their producer's last transaction | 16 on a partition, for 2 s | A retriable error |
| Retained aborted transactions that reach from one [chunk](../docs/architecture.md#compaction) into another | 100,000 in a partition. Other aborts have no limit | New transactions get a retriable error, until the oldest records expire or are deleted |

### Differences from Kafka

| Subject | In Baton |
|---|---|
| Retention | It stops at an open transaction, as does compaction, so that no commit is partial. Consumers then get as long to catch up as they have waited, up to 5 minutes, and again after a change of leader. The transaction is aborted if it keeps over 64 MiB of a partition from expiring or being cleaned on a disk that is [filling](../docs/operations.md#when-a-disk-fills-up), or 256 KiB on one that is nearly full. For compaction, most members' disks must be |
| A [scheduled message](../docs/kafka-compatibility.md#scheduled-messages) | It is delivered as a plain record, once its transaction has committed and its time has come |
| `kafka-transactions abort` | It aborts the whole transaction, and fences its producer. If the producer has none open in that partition, it gets `INVALID_TXN_STATE` |
| `kafka-transactions describe-producers` | It shows no last timestamp or coordinator epoch. So `find-hanging` checks every open transaction, and can name one that has just ended |

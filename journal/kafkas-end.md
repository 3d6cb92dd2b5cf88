# Knowing where a fronted Kafka ends

## The problem

A realm that is [only a client of Kafka](adopting-as-a-client.md) takes three steps on the belief that Kafka has no record that Baton lacks: the cut, the release and `retire`. In 0.11.0 each could be wrong.

| What could be at Kafka's end | What followed |
|---|---|
| A record above the high watermark, while a follower stalls | The cut gave its offset to another record |
| A forwarded batch that is still on its way, from a leader that has died or is cut off | The same. A new leader waited 2 s, which only made it rare |
| A direct write just before the release, or after it | Nobody read it, and the report was clean |
| A direct write in the place of records that an unclean election took | The leader skipped to Kafka's new end |
| A direct write by a producer that had its id from Baton | It passed for a late forwarded batch, so the release was not refused |
| A second unclean election, once the logs differed | Commits were lowered only to the first difference |

## The rules

**E1. The end of Kafka's log is the end of its leader's present epoch.** `OffsetsForLeaderEpoch` gives that to any consumer, above the high watermark too. A cut, a return and a refusal wait until they have read that far.
Only a group's move makes do with the high watermark, as no consumer has read more.

**E2. A batch is logged, with its records, before it goes to Kafka. `Adopt` is refused until each such batch is settled** (`ForwardLog`). A new leader sends those that it inherits.
A batch is settled by its import, by [its deletion on Kafka](bugs/batch-deleted-on-kafka-blocks-cut.md), by a later epoch of its producer, or by Kafka's refusal. Kafka then takes no late copy of it. A leader that is cut off logs nothing, and so sends nothing new.
Hence any batch on Kafka after the cut that Baton neither wrote back nor has is direct. This needs feature level 14.

**E3. Leaders read Kafka until `retire`.** After a truncation they read again from where it began, and pass over the epochs that they have seen.

**E4. The release, the report and `retire` ask every leader for a proof** (`KafkaEnds`). It finds Kafka's end, reads to there, asks whether Kafka still has the last epoch that it read, and confirms its own lead.
A direct write is a refusal that names the partition and the offset. No answer is "not yet". A topic that Kafka has deleted holds nothing. `--accept health` skips the proof.

**E5. Each comparison for a commit asks Kafka whether it still has what was the same.** `Diverge` logs the epoch for that.
If Kafka has lost a whole epoch, as is usual with ZooKeeper, the logs are the same to where the one before ends on both sides (`KafkaEpochs`). Commits that go to Kafka carry its epoch, so that consumers notice a later election.

## Options for a batch that is on its way

Only the last was built.

| Option | Judgement |
|---|---|
| Wait longer before a new leader's cut | No wait is long enough for a paused process, or a proxy that holds a request |
| Fence the producer on Kafka by a later epoch | That takes a batch, which needs a record, and the new leader does not know which producers were sending |
| Forward only after confirming the lead | It stops a deposed leader, and not a dead one's batch |
| Log only the header | The new leader knows what to wait for, but cannot end the wait if the producer has gone |
| **Log the batch** | It costs a commit before each round trip to Kafka, and the journal has the batch twice. Only until the cut |

A partition keeps 256 such batches or 8 MiB at most, on every member. Further producers wait. A batch whose answer was "unknown" is now mostly stored in the end, where it used to be dropped.

## What no client can do

**Stop a direct write after the proof.** A client has no request that closes a partition, other than ACLs, and those do not bind a super user or a broker with no authorizer. So each proof holds for the moment of its question.
A write after `retire`'s proof is not seen, and neither is one that Kafka expires or deletes before a leader could read it.

**Make Kafka know the retry of a producer that is pointed back at it, and keep up.**

1. Kafka takes a batch for a retry only if one of the last five under that producer's id has its epoch and sequence. It learns those from stored batches alone.
2. Within an epoch that it knows, it stores only the next sequence, and a batch uses an offset for each sequence number. So no batch of a held producer can be skipped, or stood in for.
3. A batch has one producer id, and a request has one batch for a partition. So with producers that take turns, each batch is a request.
4. Two requests in flight can swap offsets, as sequences order only one producer's batches. With `acks=1`, a failover can leave one's offset to the next.

So keeping both offsets and sequences takes a round trip for each batch. That [was built first](adopting-as-a-client.md#what-failed-one-batch-for-each-round-trip), and fell behind for good at 55 batches a second.
This shows a limit on the rate, and no more: slow partitions could be written back exactly, and a producer that began after the last return could keep its id. Neither is built, so producers must still be restarted when Baton is left.

## Tests

`KafkasEndStoriesTest` has a story for each row of the first table, and a patch `front-*` in `tools/sim/mutants` takes each rule out. The adoption's seeds now stall Kafka's follower, write directly after the release,
and fail if any forwarded batch comes after a cut. The three stories of late batches in `FrontStoriesTest` run at level 13, where those still happen.

`FrontedWritesIT` has a hidden record, a dead leader's batch and a write after the release, on real brokers.
Those passed once each on Kafka 2.8.2 and 4.4.0. The bench's worst wait through two cuts, a return and the release was 1.2 s on 4.4.0, in one run on four cores of a busy host. The cost of E2 was not measured by itself.

## Wrong guesses

- **A paused leader forwards when it wakes.** It steps down first, so that story passed without E2. It takes a leader that is cut off, and has not noticed.
- **An inherited batch is refused like any other.** With nobody waiting, the logged refusal barred the retry, and plain batches waited behind it for 25 s. One seed in 420 showed it.
- **A position at Kafka's end proves that all was read.** After an unclean election, another record can lie just below it.

## What is missing

- A broken copy is made afresh only by leaving Baton, since the commits of groups on Baton lie in the topic that would be deleted.
- A leader knows only the epochs that it has read in its own term. If Kafka loses an earlier one whole, groups read the partition again from its start.
- Followers' logged batches are not part of the plan of memory.
- The proof was not timed with thousands of partitions.

# Topic configs

## The problem

The public Terraform files of `utilitywarehouse/kafka-cluster-config` (47d0f229, `prod-aws`) define 391 topics, and 0.1.0 took 40. Most set
`compression.type=zstd`. Some ask for messages of 100 MiB, or carry a config that Kafka 4 has removed.

Each definition's configs were sent in a CreateTopics that only validates:

| Sent | Taken | Refused |
|---|---|---|
| As they are | 122 | 269, for tiered storage |
| Without `remote.storage.enable` and `local.retention.ms` | 391, of which 28 need compaction | None |

The rival options below were weighed on paper. None was built or timed.

## Defaults for the realm

A dozen classes read a topic's configs, on several threads. Passing each the realm's too would let a later reader forget them. Copying a default
into a topic at its creation is not what Kafka does. So the fold gives every topic the realm's configs in a field that snapshots leave out, and
`TopicSetting` falls back to it. A default `min.insync.replicas` above two must bind before it is acknowledged, as a topic's does, and so must
resetting a topic to such a default.

## Recompression

It runs on worker threads, and the connection's later requests wait, as they do for a check of the catalog. So no new rule of order was needed.
On the client loop it would save two wake-ups, but one batch at zstd 22 would stall every connection of that loop. Topics that recompress still
share the workers.

Records pass through as bytes, so fingerprints hold and a retry is known in any codec. Kafka's zstd stream does not tell the codec its input's size. The
frame then lacks it, which kafka-python needs above 1 MiB, and the codec sizes its tables for any input. So each worker keeps a context of its own.

A batch can outgrow `max.message.bytes`, and a retry can grow too old for a timestamp bound. Both go the way of any final refusal: the catalog is
confirmed, and the leader says whether the batch is stored already.

## LogAppendTime

Stamping at the port would have left the core alone. But times would then run backwards between two producers, by seconds if a handoff holds a batch.
So the leader stamps, at the cost of a copy and two checksums in such topics. The producer table keeps no times, and would grow for every topic if it
did, so a retry's time is read from its first copy.

The first design missed that the search for a forgotten producer's batch rests on the producer's own timestamps. The entry therefore keeps them in
`sent_timestamp`, and a search whose miss counts as proof starts at the log's beginning. A scheduled record is stamped with its due time when it is
accepted, so that its bytes do not change on delivery.

## What is refused

`unclean.leader.election.enable=true` could be kept and ignored, but its owner would count on writes going on with a minority. Kafka's default bound of
an hour on future timestamps is not taken over, as producers that work today would fail.

## Automatic topics

Kafka answers that the topic is unknown, and creates it meanwhile. Baton answers once it exists, which saves the client's back-off. Rights are checked
before the handler confirms the catalog, so a topic deleted in between would have been created without the `Create` right. The rule now asks for the
confirmation itself (`AutomaticTopicsTest`).

## What the comparison with Kafka found

Kafka answers CreateTopics with values as they were spelt, and DescribeConfigs with them as parsed. Baton now does too.

Longer runs also fail on Fetch answers with no records, within one second in many seeds. The first guesses were a stall and the sweep of idle tails. A
trace showed only `LongPoll.withhold`: the pause of a consumer that is about to be made to rejoin. All seeds share one address and client id, so they
pause together. Which request began the pause was not traced, and the comparison still fails on it.

## Details that the manual leaves out

These are as of 0.11.0.

### Corners

| Config | Default | In Baton |
|---|---|---|
| `min.insync.replicas` | a majority of the replication factor | Up to the number of copies. Every write waits for a majority. Above that, `acks=all` waits for this many, and is refused while fewer are in sync. A member falls out of sync once a write has waited 5 s for it. A value above 2 is acknowledged once it binds every partition, in a new topic too, and times out if one is out of reach |
| `compression.type`, `compression.gzip.level`, `compression.lz4.level`, `compression.zstd.level` | Kafka's | A batch in another codec is recompressed, on up to 8 threads that do nothing else |
| `message.timestamp.type` | `CreateTime` | With `LogAppendTime` the leader stamps each batch. A retry is told its first copy's time, or -1 if that cannot be read. A scheduled record gets its due time |
| `message.timestamp.before.max.ms`, `message.timestamp.after.max.ms`, `message.timestamp.difference.max.ms` | No bound. Kafka allows an hour ahead | The last applies to each side that has no bound of its own |

`num.partitions` (1) and `default.replication.factor` (3) apply to new topics. With `auto.create.topics.enable`, a missing topic is
created when a client that allows this and has the `Create` right asks for its metadata. It is on only in a realm made by `baton local up`.
Otherwise the node logs the name and the client, once a minute for up to 50 names.

A single broker takes only Kafka's three throttle rates, which are kept and ignored. Any other broker config gets `INVALID_REQUEST`.
A group's only config is `consumer.session.timeout.ms`.

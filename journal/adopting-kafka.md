# Adopting a Kafka cluster

## The problem

Every real user's first move starts from Apache Kafka, and no application may restart. So Baton's nodes register with the KRaft
controller as brokers, and [take each partition by an election](adopting-a-partition.md). Something must speak for those nodes, copy
Kafka's metadata, and turn `move start --from kafka` into reassignments. That is the **envoy**, in the module `adopt`.

[The runbook](../docs/coming-from-kafka.md) works on [Kafka 3.7 to 4.4](adopting-releases.md).

## Choices

The rivals in this table were reasoned about, and not built.

| Question | Choice | Rival, and why not |
|---|---|---|
| Who remembers a cut's progress? | Nobody. The next step is a pure function of the route and Kafka's metadata (`Comparison`) | A job with logged steps is a third state, which can disagree with both sides after a crash |
| What fences a deposed envoy? | Nothing, as no step can do harm. None takes Kafka's brokers out of an ISR, puts them into that of a partition that has had a writer, or drops them before the release | Reassignments and elections carry no epoch, so a lease could not stop a late one |
| Who locks the ISR? | The partition's leader. Kafka's controller orders the lock against the envoy's cancel | Through the envoy, writes stay closed for two more hops |
| Who reads Kafka's metadata log? | Every node, under no replica id, and only below the high watermark | Under its own id, a node could be counted as a voter. A controller also sends what has not committed |
| Is Kafka a cluster in the catalog? | No. The move has a flag, and `KafkaMove` reads sides and phases from the route | All that visits each cluster, such as a revocation, would wait for a control partition that does not exist |
| What if a new envoy has read less than the last? | The catalog has the metadata offset, raised before each change | It would take a new topic for a deleted one |
| Where do topics' defaults come from? | DescribeConfigs at each broker and controller. Topics are created only after them | The metadata log lacks `log.retention.hours` from a broker's file, so Baton would expire records after seven days |
| Who is a super user? | The operator repeats `super.users` in the properties, or the plan refuses | Kafka shows that it is set, but not its value |
| When do nodes register? | At the first `move start`. They unregister once all has gone back | At `init`, clients would be sent to Baton before any plan had passed |
| When does the envoy stop? | Ten minutes after a retired Kafka falls silent. The properties are then erased | At `retire`, Kafka would fence Baton's nodes and tell its clients that no partition has a leader |

## Kafka's password

The first version put all of the operator's properties into the catalog, and erased them ten minutes after Kafka's end. But journals and backups would have kept them.

| Option | Judgement |
|---|---|
| Seal them with a key derived from the realm's secret | That secret lies beside the disks, and each rotation would need them sealed again. Not built |
| Require Kafka's config providers | One forgotten line stores a password, and the admin API could make a node send any of its files to any host. Not built |
| **Store the file's path, and have each node read and watch it** | Nothing needs erasing. Every node needs the file, as it does the trust store, and the plan names one that lacks it |

Only the addresses and `super.users` may be stored, so an unknown property counts as secret. Kafka's JAAS parser quotes the word at which it stops, so its message is dropped.

## After `retire`

Kafka's brokers ran on, took changes that never reached Baton, and named themselves as transaction coordinators. Copying on was no option, as the catalog now changes too.
So the envoy unregisters them. They go on answering Metadata, with Baton's nodes alone: a `kafka-topics --create` that was pointed at a retired broker made its topic on Baton.
A request that is sent straight to one is still accepted. Digests of Kafka's topics, configs, ACLs, users and quotas, recorded just before the retirement, show it (`LateChanges`).

## The plan

| Check | How, and why so |
|---|---|
| Old message formats | It fetches each log's first batch, `__consumer_offsets` included, for at most 3 s a plan, and remembers those that pass |
| Offsets | It fetches each group's, for at most 5 s. The log's size would say little, as its active segment is not compacted |
| Heaps and disks | Partitions have their seats from `init` on, so each node's share is summed, and no placement is tried |
| The release | It repeats the checks, as groups move only after it and may have changed in the hold |

## The pace of cuts

The first version began 50 cuts a second, up to 100 at once, over one connection to the controller.
The load was `baton bench --planned --partitions 200 --rate 300`, with two stock producers and two groups, moved to Baton, back, and to Baton again.
Three brokers of Kafka 4.4, three nodes and the bench shared four cores, which they used up. So these figures show a collapse, and not what a cut costs.

| Version | Worst wait | Cancelled cuts | Election to lock: median, most | First move | CPU stolen |
|---|---|---|---|---|---|
| The first ("Keep clients with the leader that an adopted Kafka names") | 11.6 s | 60 | 0.42, 8.9 s | over 86 s | 27% |
| A connection for each node and kind of step, batched steps, and 4 to 100 at once | 3.7 s | 0 | 0.28, 0.85 s | 31 s | 0.1% |
| And Kafka's leader named in refusals | 2.6 s | 0 | 0.31, 0.86 s | 18 s | 0.3% |
| **And the importer's batching** | 2.9, 2.8 s | 0, 0 | 0.29, 0.94 s; 0.25, 0.81 s | 22, 23 s | 0.3% |
| The same with always 100 at once, run in turn with the row above | 4.8, 7.3, 4.8 s | 8, 14, 4 | 0.51 to 0.65, 2.1 s | 10, 13, 9 s | 0.2% |

The first three rows are single runs, and the first had much less CPU. So the connections' own gain is not known. They are needed anyway:
the controller reads a connection's next request only after it has committed the last, and each change of a node's cordon is a commit.

The number at once grows by one for each cut that closes writes for at most 250 ms, and halves when one takes over 500 ms (`Cuts`).
That halves the worst wait, and doubles the length of a first move, when all code is cold. In those runs the worst wait is on the way back, which has only a fixed rate.

## Wrong guesses

- **A node needs no rack in Kafka.** Baton's leader hints had a rack, and Kafka's metadata had none. Java's consumer logged "invalid full fetch
  response" and stalled for 4.5 s. The likely cause is that it keys fetches by the whole node, and sessions by its id. Nodes now register with their racks.
- **Baton can send clients to its new leader at once.** The epoch is Kafka's and has not risen yet, so the hint is ignored. A producer
  was refused for 7.2 s after a node's restart. The old leader now forwards until Kafka names the new one, and no wait of that test on 4.4 was over 2.1 s.
- **A refusal is enough on the way back.** Kafka led a partition for 2 s while the producer went on asking Baton.
- **A cancel restores what was.** It elects the first of Kafka's replicas, which may lack the old leader's `acks=1` writes. So a cut puts the leader first among them.
  This came from reading Kafka's code, and it changes the preferred leader of a partition that was not on it.
- **A route with no upstream is released.** `recover` makes such routes too, and Kafka would then have deleted the only copy.
- **One request can fetch all of a broker's offsets.** With 700 groups the answer had 68 MB, over the link's limit, and the release timed out without naming the cause. It now asks for 50 groups at a time.
- **Any listener's address will do.** Baton relayed Metadata through the listener that it dials, so a client of any other was told of addresses that it might not reach. Answers are now rewritten for the client's listener.
- **A broker's configs are those of its clients.** The plan also refused PLAIN or certificates on the controllers' listener, which no client meets.

## Tests

    scripts/mvn -pl cli -am -Pend-to-end verify -Dit.test=AdoptionIT -Dbaton.adoption=true

That needs about eight minutes after the unit tests, so CI skips it. `KAFKA_VERSION=3.9.1` chooses another Kafka. `AdoptionGatesIT` has the refusals, gates and listeners.
CI runs `KafkaRunbookIT`, with TLS, SCRAM, ACLs, a controller by itself and the signpost. It took 66 s on two cores, and no write waited over 1.2 s.
One test keeps the old leader from reading the metadata log. With the epoch left out of the proof, it fails with both sides taking writes.

The whole runbook ran once on each version, under `baton bench --planned` with 48 partitions, 500 messages a second and four groups of two: a quarter held,
back, everything, the report, the release and `retire`. Kafka was then killed, and all was read back from Baton.

| Kafka | Messages | Violations | Rebalances | Worst wait | Client errors |
|---|---|---|---|---|---|
| 4.4.0, both group protocols | 42,412 | 0 | 0 | 1.7 s | 4 asynchronous commits, at the groups' cut |
| 3.9.1, classic groups | 38,723 | 0 | 0 | 1.6 s | the same |

Those errors fail the bench.

The manual's rehearsal ran twice on four shared cores, with no violation and 3 and 4 such errors. Its worst wait was 1.75 s, and then 11.3 s. In the second run it had reached 9.5 s
on Kafka alone, before any move, and the host was stealing 63% of the CPU a few minutes later.

## What is missing

[Groups](adopting-groups.md#what-is-missing) and [known issues](../docs/known-issues.md#adopting-kafka) have their own lists.

- Neither the plan nor `retire kafka` can see Kafka's clients.
- The plan weighs offsets, but not group members or producers' state. Where its time runs out, it only warns.
- [Logins](adopting-logins.md) have their own list.
- The report compares with one of Kafka's replicas, one partition at a time, through the node that was asked.
- No test waits the ten minutes after which nodes disconnect from a retired Kafka. One scripted run did, and they stayed disconnected after a restart.

## Details that the manual leaves out

These are as of 0.11.0.

### What the plan refuses

| Subject | Refused |
|---|---|
| Cluster | ZooKeeper; another release; the consumer protocol's preview before 3.9; unclean elections; a node that cannot log in to Kafka |
| Logins | Kerberos; delegation tokens; optional certificates; tokens without a signature or audience; custom authorizers, principal builders and handlers; `allow.everyone.if.no.acl.found=true` |
| Topics | [Configs that Baton lacks](../docs/kafka-compatibility.md#topic-configs), such as tiered storage; records from before Kafka 0.11; transactional producers |
| Groups | Share and streams groups; configs other than the session timeout; about 200,000 offsets in one partition of `__consumer_offsets` |
| Limits on clients | Brokers that allow sessions under 6 s or over 30 minutes, commits with over 4,096 bytes of metadata, transactions over an hour, or assignors of their own |
| Room | Heaps too small for offsets or `max.message.bytes`. `--accept` overrides too little `disk`, and too few nodes for the `replication` |

`move release` checks the held partitions, the cluster, logins and groups again, unless you add `--accept health`. Each cut checks its topic's configs and replicas.
Below `metadata.version` 4.0 the release needs `--accept clients`, as Kafka can give no offset to a consumer that starts as its group moves. Hold deployments meanwhile.

### If something fails

| Fault | What happens, or what to do |
|---|---|
| A node, broker or controller fails in a cut | The cut goes on, or is undone. Writes wait about 2 s for a node, and 9 to 16 s for a broker |
| One node loses Kafka's controller or a broker | Other nodes ask Kafka for it, and it drains until the link is back. `baton status` names it. Send commands to another node |
| No node reaches Kafka's controller | Writes go on while most brokers answer, or all that hold the topic. Nothing expires. With logins on, Baton stops serving after the lease, 30 s by default |
| A controller is replaced | Running nodes follow. Put its address in every copy of the file, and repeat `baton init --adopt` |
| No node reaches any of Kafka | Writes time out after 10 s, released partitions' too, and offsets after 3 s |
| An unclean election | The report fails. Move the topic to `kafka` and back, which gives up the records that Kafka lacks |
| Kafka is lost for good | `baton abandon kafka` lists the losses, and `--accept-loss` goes on. Moved partitions lose nothing. Groups lose their offsets before the release |
| Most of Baton's disks are lost | [Recover](../docs/recovery.md#if-most-disks-are-lost), and then move held topics to `kafka` and back |

### Limits

- **Stop transactional applications** before their topics move, and start them once Kafka is off. The plan refuses a producer that has written in the last minute.
  Idle ones need `--accept clients`. One that only commits offsets may run until the release.
- A cut is like a broker's restart, with waits of 1 to 2 s, and [up to 5 s in the first large wave](adopting-clients.md). Producers without idempotence can repeat or reorder records.
  Baton cannot see Kafka's clients, so check yours against [the known issues](../docs/known-issues.md#adopting-kafka).
- A topic's partitions change sides together, up to 1,000 at a time, so one that is stuck holds back the rest. `--share` splits topics: those stay held, and **kafkajs can drop messages** to them.
- A compacted log is read twice before its cut. If Kafka's cleaner has removed a tombstone or a marker ahead of the copy, the topic is copied afresh.
- Copied records age as on Kafka, by the newest timestamp that can share their segment.
- Baton takes batches of up to 32 MiB, and until `retire` none over `segment.bytes`.
- In the hold, scheduled messages are refused, compaction keeps tombstones, and an upgrade needs `move pause`.
- [Health gates](../docs/migration.md#health-gates) hold cuts back, and the limit on waits also the start of copies. It takes Kafka's writes to wait 15 times as long as a request queues there. History is always copied first.
- No other cluster can link to the realm until Kafka is retired.

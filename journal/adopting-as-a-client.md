# Adopting Kafka with a client's credentials

## The problem

[The first way](adopting-kafka.md) joins Kafka's cluster as brokers, which ZooKeeper clusters and managed services do not allow. With only a client's rights,
Baton can neither take a partition by an election nor use Kafka's leader epoch as a fence. So applications are pointed at Baton once, each in its own time,
and Baton **fronts** each partition until its cut. This entry has a partition's rules. They are a state machine in `core`, behind the port `SourceKafka`.

| Phase | Who gives offsets | The partition's leader |
|---|---|---|
| Fronted (`SHADOWING`) | Kafka | Imports Kafka's log, serves readers from that copy, and forwards writes |
| The cut | Nobody, for 1.5 s at most | Holds new batches, awaits the forwarded ones, imports to Kafka's end and logs `Adopt` |
| Held (`ADOPTED`) | Baton | Writes each committed batch back, and reads Kafka to see what it has |
| The return | Nobody, for 1.5 s at most | Holds new batches, waits until Kafka has all, and logs `Return`. The partition is fronted again |
| Released | Baton | Only looks for direct writes, until Kafka is retired |

A cut or a return is one entry. Until that is proposed, it exists only in the leader's memory, so a crash or a handoff simply ends it.

## The rules

**1. A forwarded batch is acknowledged only once its import has committed.** Kafka's answer only lets the producer's next batch go.

1. Leader A forwards a batch, which is delayed. A is deposed, and does not know it.
2. Leader B imports to Kafka's end, offset 100, and logs `Adopt`. It gives offset 100 to another batch.
3. The first batch arrives, and Kafka tells A "offset 100". Had A passed that on, the batch would be lost.

Its producer retries at B, and it is stored once. The way back is lost, and a group that has read on in Kafka reads again from there (rule 5). From feature level 14 on, [the cut waits for such a batch](kafkas-end.md).

**2. A batch is forwarded only when its predecessor is stored in Kafka, and one of a producer at a time.** Kafka takes any sequence from a producer that it does not know.

1. A new producer's second batch overtakes its first, which is still on its way from a former leader.
2. Kafka would store the second, and then refuse the first.
3. The copy would show a later sequence, so Baton would take the first for a retry, and acknowledge it.

The copy's table of producers is thus exact, and judges all other batches as it does after the cut. It comes from the imported headers alone.

**3. Every batch that goes to Kafka has a producer id.** The leader merges the waiting batches that have none, and gives the result an id of its term and the next sequence. So it can send that again after Kafka's leader has died.
When its own term ends, it passes that batch to the next leader, as any idempotent producer would, and only then answers. Later batches wait for that (`BatchLines`).

**4. The fence precedes the cut.** A batch is **direct** unless the leader awaits it. In a term's first 25 s, one with a producer id from Baton counts as the last leader's. The route says whether the copy has been **quiet**, with no direct batch for a while.
Once a whole topic is, the mover has others' rights to write it removed, and then wishes for the cut. `Adopt` needs that wish, a quiet copy and no open transaction.

**5. Kafka is read [until it is retired](kafkas-end.md).** Any batch there that was not written back to that offset logs `Diverge`, which ends the way back. If it is direct, Baton lacks acknowledged records, and the route says so.
The entry also says how far the logs are the same. [No commit above that changes sides](fencing-a-source.md#groups).

**6. Writing back keeps offsets.** All batches that have come during one round trip are merged into one, under the producer id in `Adopt`. Its sequence is its distance from the cut, so every leader numbers it alike,
and Kafka itself refuses it anywhere else. Kafka takes any sequence from a new producer, so the next goes only once Kafka has given this one its offset.

1. Leader A writes back offsets 100 to 104, and dies before the answer.
2. Leader B finds that Kafka ends at 100, and sends 100 to 109. Kafka stores whichever comes first, and refuses the other.
3. After a refusal, B reads Kafka to its end and goes on from there.

Kafka has then not seen the real producers' sequences go on. So after a return they are forwarded under ids that it does not know, with the number of returns in the high bits (`ForwardedIds`).
So Kafka stores a batch twice if a copy is delayed past a cut and a return. The copy knows it by its sequence, and leaves those offsets unused. The report shows the difference.

**7. Only what was read from Kafka counts as written back.** That position is logged every 5 s. Retention and compaction stay behind it, and `Return` needs it at Baton's end.
Retention gives way when a disk needs the room, and the way back is then lost.

**8. Leader epochs are Baton's own.** An imported batch gets the epoch of the leader that imports it. Kafka's epoch of the last batch goes with each fetch, so an unclean election there stops the copy.

**9. Transactions and scheduled messages are refused until the release,** as markers and pending messages cannot be written back. So is `DeleteRecords`, which leaving would undo.

## Choices

The rivals were reasoned about, and not built.

| Question | Choice | Rival, and why not |
|---|---|---|
| Who judges sequences while fronted? | The copy's table, before Kafka | Kafka alone: see rule 2. It also knows only five batches, and a client can have five at each of Baton's nodes |
| When is `Return` logged? | Once Kafka has all | Logging it first closes writes for as long as Kafka is down, with no way to give up |
| How is writing back confirmed? | By reading Kafka | Trusting its answers saves that traffic, but a new leader must read anyway, and so must the search for direct writes |
| How are direct batches told from forwarded ones? | See rule 4 | By their producer ids alone, which misses a producer that turns to Kafka with no restart |

## What failed: one batch for each round trip

The first version wrote each batch back by itself, under its own producer's id, so that Kafka would know the sequences after a return. The simulator passed it, as its writers were slow.
On Kafka 4.4 and four busy cores, a partition with 55 batches a second fell behind for good, and `move back` never ended. On 2.8.2 one stock producer did the same.

| Option | Judgement |
|---|---|
| Several requests in flight | Kafka reads a connection's next request only after the last has replicated. On several connections, two producers' batches can swap offsets |
| `acks=1` | A batch that a failover loses would leave its offset to the next |
| Merge only one producer's batches in a row | Two producers that take turns defeat it |
| Slow producers down to Kafka's pace | Many light producers cannot batch, and would wait over 3 s |
| **Merge all, under one id** | Built. The check of Kafka's log no longer reads Baton's, as a sequence shows its batch's offset. The price is the new ids after a return |

At first the copy dropped every batch under an id from before a return, as never acknowledged. But a producer can turn to Kafka with no restart, and be acknowledged there. Only repeats are dropped now.

A seed found a batch that Kafka had rejected stored after the cut, by another copy. Such a refusal is now logged, as Baton's own are.

## Tests

    scripts/simulate --kind adoption --seeds 1..1000

`KafkaLog` models a partition of Kafka: five batches for each producer, a high watermark, failovers that lose what is above it, and an ACL. The way to it loses and delays requests and answers.
It has no cleaner and no transactions, and the simulated writers call the core, not the Kafka port. `FrontStoriesTest` has the stories and 30 seeds. It kills either side's leader, or both, after each of eight steps.
The patches `front-*` and `write-back-*` in `tools/sim/mutants` each leave a rule out, and fail a story.

## What is missing

- While a partition is fronted, an idempotent producer gets one batch to Kafka for each commit and round trip. All others together get 256 KiB for each round trip and commit.
- Kafka does not know the producers of held batches. One that turns to Kafka with a retry in flight stores it twice, so applications [must restart](kafkas-end.md#what-no-client-can-do).
- A forwarded batch that Kafka lets expire before it is imported is never acknowledged.
- While fronted, a fetch from beyond Kafka's end waits, and is called out of range only after the cut.

## Details that the manual leaves out

These are as of 0.11.0.

### Steps and promises

| Step | What happens |
|---|---|
| `baton check-kafka FILE`, `baton init --adopt FILE` | Baton copies everything. Wait until `baton status` shows no problem |
| Restart each application with Baton's addresses | A group's new members wait until its last has left Kafka. The group then pauses for seconds, and Kafka refuses any late member |
| `baton move start --from kafka --to new` | A topic that has had no direct writer for a minute (`adopt.quiet.ms`) is **fenced**: Baton takes away others' right to write it on Kafka. It is then cut, and held. `move status` names topics with direct writers, and groups that are still on Kafka |
| `baton move back` | Kafka takes the writes again, and gets its ACLs back. Applications stay on Baton |
| `baton move report`, `move release`, `retire kafka` | Baton takes the remaining groups, which must have no members on Kafka, and stops writing back. It cannot see consumers there that have no group. The fence stays |
| Or `baton move start --from new --to kafka`, `move release` | This leaves Baton, and gives Kafka every commit. Stop the consumers first, and restart applications with Kafka's addresses once `move wait` ends. Kafka would store a running producer's retry again |

Until `retire`, Kafka [decides topics, configs and ACLs](polling-a-source.md), and Baton passes such changes on, for which its user needs those rights too. While a topic is cut, only a change of its own configs through Baton makes it keep less.
A topic that is deleted on Kafka stays on Baton once it has been cut. But Kafka drops its commits, and Baton has only those that it has been asked for, so delete none before the release. `DeleteRecords` is refused on Baton until then. Topics with `LogAppendTime` or unclean elections are refused, and groups' configs are not copied.
An unclean election stops a partition's copy and writes: leave Baton, and its topic is copied afresh.

**Where ACLs do not decide,** as without an authorizer or with a cloud's roles, take direct writers' access away yourself, and start the move with `--accept clients`. ACLs never stop a super user.
The fence adds a denial for each user who may write the topic. It replaces a grant to `User:*` by narrower ones. Pause any tool that reconciles ACLs.
**From then on, change ACLs through Baton.** Kafka itself ignores an ACL that equals one of the fence's, and the deletion of a grant that was replaced.

**After leaving, recreate each group that only assigns,** before its consumers start: export its offsets with `kafka-consumer-groups`, delete it, and reset it from the file.
It has had Baton as a member, so Kafka would expire its offsets after `offsets.retention.minutes`, however lately they were committed.

| Promise | Here |
|---|---|
| One writer | As firm as Kafka's access control. A direct write after the cut fails the report, and Baton lacks it |
| No wait over 3 s | At a cut. Before it, Kafka's outages are Baton's, and a producer gets one batch through for each round trip |
| Going back | Until the release, while Kafka keeps up: a partition writes back one merged batch for each round trip. The status says if the way back is lost. A group that is still on Kafka then reads again from where the two logs differ |
| Groups | Consumers that only `assign` move at the group's first commit on Baton, and Kafka then refuses the others' commits: repoint them together. Until a group moves, Baton shows its offsets but no members. If Baton is away for 30 minutes, Kafka admits members again, and the status names the group |
| Transactions | Stop such applications on Kafka, and start them on Baton after the release |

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
| Released | Baton | No longer speaks to Kafka |

A cut or a return is one entry. Until that is proposed, it exists only in the leader's memory, so a crash or a handoff simply ends it.

## The rules

**1. A forwarded batch is acknowledged only once its import has committed.** Kafka's answer only lets the producer's next batch go.

1. Leader A forwards a batch, which is delayed. A is deposed, and does not know it.
2. Leader B imports to Kafka's end, offset 100, and logs `Adopt`. It gives offset 100 to another batch.
3. The first batch arrives, and Kafka tells A "offset 100". Had A passed that on, the batch would be lost.

Its producer retries at B, and it is stored once. Only the way back is lost. A new leader waits 2 s before a cut, to make that rare.

**2. A batch is forwarded only when its predecessor is stored in Kafka, and one of a producer at a time.** Kafka takes any sequence from a producer that it does not know.

1. A new producer's second batch overtakes its first, which is still on its way from a former leader.
2. Kafka would store the second, and then refuse the first.
3. The copy would show a later sequence, so Baton would take the first for a retry, and acknowledge it.

The copy's table of producers is thus exact, and judges all other batches as it does after the cut. It comes from the imported headers alone.

**3. Every batch that goes to Kafka has a producer id.** The leader gives a batch without one an id of its term, and the next sequence. So it can send that again after Kafka's leader has died.
When its own term ends, it passes the numbered batches to the next leader, as any idempotent producer would, and only then answers. Later batches wait for that (`BatchLines`).

**4. The fence precedes the cut.** A batch is **direct** if its producer id is not one that Baton gave out. The route says whether the copy has been **quiet**, with no direct batch for a while.
Once a whole topic is, the mover has others' rights to write it removed, and then wishes for the cut. `Adopt` needs that wish, a quiet copy and no open transaction.

**5. Kafka is read until the release.** Any batch there that Baton does not have at that offset logs `Diverge`, which ends the way back. If it is direct, Baton lacks acknowledged records, and the route says so.

**6. Writing back keeps offsets.** One batch goes at a time, under its own producer id and sequence, and the next only once Kafka has given it the offset that it has in Baton.
Batches without an id get the one in `Adopt`, and a sequence that counts their records since, so every leader numbers them alike.
After any doubt, and in each new term, the leader first reads Kafka to its end.

1. Leader A writes back the batch at offset 100, and dies before the answer.
2. Leader B finds that Kafka ends at 100, and sends it too. Kafka stores one of the two, as their id and sequence are the same.
3. With two in flight, the batch for 101 could pass a failed one of another producer, and get offset 100.

**7. Only what was read from Kafka counts as written back.** That position is logged about once a second. Retention, compaction and `DeleteRecords` stay behind it, and `Return` needs it at Baton's end.
Retention gives way when a disk needs the room, and the way back is then lost.

**8. Leader epochs are Baton's own.** An imported batch gets the epoch of the leader that imports it. Kafka's epoch of the last batch goes with each fetch, so an unclean election there stops the copy.

**9. Transactions and scheduled messages are refused until the release,** as markers and pending messages cannot be written back.

## Choices

The rivals were reasoned about, and not built.

| Question | Choice | Rival, and why not |
|---|---|---|
| Who judges sequences while fronted? | The copy's table, before Kafka | Kafka alone: see rule 2. It also knows only five batches, and a client can have five at each of Baton's nodes |
| Whose id does a batch have on its way back? | Its producer's | One id for all, with the offset as the sequence, would make Kafka itself keep the order. But Kafka would then refuse each producer's next batch after a return |
| When is `Return` logged? | Once Kafka has all | Logging it first closes writes for as long as Kafka is down, with no way to give up |
| How is writing back confirmed? | By reading Kafka | Trusting its answers saves that traffic, but a new leader must read anyway, and so must the search for direct writes |
| How are direct batches told from forwarded ones? | By their producer ids | By the offsets in Kafka's answers, which a new leader does not have |

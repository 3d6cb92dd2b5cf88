# Adopting a partition from Kafka

Baton's nodes join an Apache Kafka cluster as brokers, and take each partition by an ordinary election. This entry covers the
partition's side: the fold (`UpstreamFold`, `ImportFold`), the leader's `Importer`, and `StandbyPort`, which serves Kafka's followers.

Figures are from three Kafka 4.4.0 brokers, three nodes and the test's clients, all on three cores of a busy shared host, one run each.
They show what works, not what it costs.

## The steps

| Step | Who | Why |
|---|---|---|
| Copy as a consumer, then as a follower | importer | Only what is below the high watermark is logged. The next leader may lack the rest |
| Elect Baton's leader | envoy | Kafka's leader epoch is the fence |
| Ask the old leader for its end, under the new epoch | importer | A leader that is cut off from the controllers goes on taking `acks=1` writes |
| Log `Prove`, with the rest of its log | importer | |
| Set the ISR to Baton's nodes: the lock | importer | Kafka can then elect none of its brokers |
| Log `Adopt` | importer | The tail becomes history, and writes begin |

## Decisions

**No messages between importer and envoy.** The first sketch had the envoy send each leader Kafka's view, and poll for its progress.
Instead every node follows Kafka's metadata log, and both sides act only on that and the route. Nothing is lost with a process, and the
importer sets the ISR itself, which saves two hops while writes are closed. Each entry names the epoch that it rests on, so the fold
refuses a deposed leader's. That let the importer live outside `core`, on `Broker.call`.

**The tail is logged before the lock, and stays out of the history until `Adopt`.** Two other orders were thought through, and not built.

| Order | What goes wrong |
|---|---|
| Lock, then log the tail | Baton's leader and the old leader both die. Kafka can elect nobody, and Baton has no tail |
| Add the tail to the history, then lock | The cut is cancelled, and Kafka elects a broker without the tail. The two logs differ for good |

The price is one more commit in a cut, and a tail of at most 4 MiB, as it must be one entry.

**A proof can outlive its epoch.** If Baton's leader dies after the lock, Kafka elects another of its nodes. Metadata does not say who led
in between. But a node that never fetched can have got into the ISR only by the lock. So each node logs that it is about to fetch as a
follower, and `Adopt` in a later epoch needs another node in the ISR.

**The route's leader epoch is Kafka's,** rather than a second field. Everything that shows or stamps an epoch then needed no change. Baton's
own elections no longer raise it, so `RouteTable` had to learn of them by the leader's id.

**Gaps are not listed.** A compacted log has millions. A stored batch spans the missing offsets before it, as one that Baton has compacted does, and
goes out with its own base offset. An empty batch only updates its producer. A `Gap` is used only for more than 2^26 offsets, and for empty batches at the very end.

**Producers come from batch headers, corrected by DescribeProducers.** That answer includes batches above the high watermark. Seeding from it at once would
acknowledge the retry of a batch that Kafka then loses. So the seed waits until the copy has passed the log's end as of that answer, in the same epoch.

**A copy that may have missed a tombstone is never adopted.** Kafka drops a tombstone `delete.retention.ms` after it drops the key's old value. A copy that has
been behind for longer (and for at least ten minutes), and then meets a cleaned batch, becomes `BROKEN`. For the same reason a copy goes on after `move back`.
Starting the copy afresh would be better, but a partition's history cannot be erased.

**Before `Adopt`, Kafka's followers get an empty answer.** An error makes them pause for a second, and the true end would make the old leader cut off its tail.

**No transactions or scheduled messages in the hold.** Kafka would get neither a coordinator's state nor a pending message on the way back.

## What failed: 600 partitions

The first version asked for each partition's proof in a request of its own, and fetched, and answered followers, every 20 ms with no fetch
session. With up to 100 cuts at once, the envoy logged 405 cancellations, and the move did not end in 90 s.

Now proofs and tails share requests (`SharedRequests`), and fetches that nobody waits for are 200 ms apart. The envoy's pace changed at the same
time, and the host was quieter, so what each gained is not known.

| Move, under a producer on 12 of the partitions | Took | Worst wait |
|---|---|---|
| One other partition, with 300 MB | 16 s | 0.9 s |
| 600 partitions | 33 s | 1.9 s |
| Back | 15 s | 2.5 s |
| 600 again | 15 s | 1.1 s |

## Faults

`AdoptionFaultsIT` kills or freezes a partition's leader for 4 s, just before a request reaches Kafka's controller. It sends `acks=1` writes to all
six processes throughout. The idempotent producer lost and doubled nothing, and no offset was given by both sides. Its worst waits, in seconds:

| Just before | Baton's leader killed | frozen | Kafka's leader killed | frozen |
|---|---|---|---|---|
| Joining the ISR | 1.9 | 5.5, 5.2 | 9.9 | 4.8 |
| The election | 0.5 | 4.9, 0.2 | 9.2 | 5.9 |
| The lock | 0.7 | 4.6 | 0.3 | 4.2 |
| Putting Kafka's brokers back in the ISR | 2.1 | 4.8, 4.9 | 9.8 | 5.4 |
| The reassignment to Kafka | 1.1 | 4.4, 4.6 | 9.8 | 5.2 |

Kafka fences a dead broker after 9 s. The first run with frozen nodes ended before its last fault: a thawed node had gone back to its
bootstrap addresses, which did not lead through the test's proxy.

## Leaving a rule out

| Left out | Unit tests that fail | On real Kafka |
|---|---|---|
| The proof | 1 | Both sides take writes |
| The tail | 4 | The producer loses six records |
| The lock | 7 | not run |
| Producers' state from batches | 1 | A retry gets an error, not its offset |
| The high watermark; eligible replicas; unclean elections; the later epoch's evidence; followers at the end; followers only after `Adopt` | 1 each | not run |

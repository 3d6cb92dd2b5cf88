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

**A copy that may have missed a tombstone is compared with Kafka.** Any cleaned batch puts it in doubt, and it is discarded if it gives another table (`CutReadiness`).
Two earlier versions went by `delete.retention.ms`, and [revived keys](bugs/raised-tombstone-time-revives-key.md).

**Before `Adopt`, Kafka's followers get an empty answer.** An error makes them pause for a second, and the true end would make the old leader cut off its tail.

**No transactions or scheduled messages in the hold.** Kafka would get neither a coordinator's state nor a pending message on the way back.

## Dead ends, and the ways out

The rivals were reasoned about, and not built.

| State | Way out | Rival, and why not |
|---|---|---|
| Baton leads, with no proof and no Kafka broker in the ISR | Ask all Kafka replicas for their logs' ends, log `Undo`, and put the best back | Without the entry, a deposed leader could open the ISR that its successor has locked |
| A broken copy | The whole topic goes back, is discarded and deleted, and the envoy creates it again (`FreshCopies`). So a topic's partitions are released together | Erasing one partition reuses its offsets, which is safe only with every node up and a round like that of `abandon` |
| The same, with records that Kafka lacks | Only after the operator has moved it to Kafka | Kafka's own replicas drop such records unasked, but then no report would show the loss |
| An unclean election while Baton is paused or cut off | A held partition writes only under a lease of 8 s (`WriteLease`) | A flag in the log comes too late for a thawed node, which first reads the requests in its sockets |
| Kafka's controllers are down | All the partition's Kafka replicas can renew that lease, by answering in its epoch | Their fetches would cost nothing, but may have lain in a socket too |
| Kafka is lost | `abandon kafka`. Copies that Kafka led go on after a gap | Without the gap, consumers that had read further would skip new records |
| Most of Baton's disks are lost | `recover` keeps each partition's side and Kafka's epoch. A copy that Kafka leads, then or later, is discarded | Its offsets have leapt, so it cannot follow Kafka |
| A transactional producer comes after the plan | Each imported transactional batch holds the cut, until Kafka lists no such producer | Waiting only for open transactions lets the next one hang |

The lease has a price: with all of Kafka out of reach, held partitions take no writes until it is back or abandoned. [Released ones now wait too](bugs/recreated-topic-writes-go-to-deleted-one.md).

Baton's compaction drops markers in its first pass. A Kafka broker that then fetched the partition would keep those transactions open for good. So until
the release, a partition with transactions is not compacted, and the others keep their tombstones.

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

Later runs had more victims, mostly on `packs`. Two of them and a build shared the three cores, which had no idle time, so restarts were slow. All passed.

| Killed | Kafka | Joining | Election | Lock | Back in the ISR | Reassignment |
|---|---|---|---|---|---|---|
| Baton's leader | 3.9.1 | 1.6 | 0.4 | 0.6 | 1.4 | 1.5 |
| Kafka's leader | 3.9.1 | 14.0 | 14.0 | 0.4 | 13.6 | 10.4 |
| Both | 3.9.1 | 8.5 | 9.0 | 9.9 | 43.4 | 16.1 |
| The envoy | 4.4.0 | 1.3 | 1.5 | 1.0 | 2.5 | 0.5 |
| Kafka's controller, a broker too | 4.4.0 | 6.0 | 2.2 | 5.1 | 12.1 | 16.2 |
| | 3.9.1 | 4.2 | 4.9 | 4.6 | 14.3 | 13.8 |
| All of Baton's nodes | 4.4.0 | 10.4 | 1.4 | 0.9 | 31.6 | 1.0 |
| | 3.9.1 | 9.1 | 10.8 | 1.5 | 10.7 | 1.9 |

In the wait of 43 s, the producer was sent to the dead broker, and later got NOT_ENOUGH_REPLICAS. The servers' logs were not kept. The likely cause is
that the partition went back with that broker alone in its ISR: Kafka 3.9's metadata log lacks a `min.insync.replicas` from the brokers' files, so the
importer took it for 1. It now waits for at least half of the replicas. In one repeat, that step's wait was 1.8 s, and the worst of the five 9.4 s.

## Leaving a rule out

| Left out | Unit tests that fail | On real Kafka |
|---|---|---|
| The proof | 1 | Both sides take writes |
| The tail | 4 | The producer loses six records |
| The lock | 7 | not run |
| Producers' state from batches | 1 | A retry gets an error, not its offset |
| The high watermark; eligible replicas; unclean elections; the later epoch's evidence; followers at the end; followers only after `Adopt` | 1 each | not run |

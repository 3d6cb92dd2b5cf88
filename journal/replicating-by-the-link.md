# Replicating by the link

**Problem.** At Northwind's share the protocol loops take 22 to 27 µs for a message, over three nodes, where a lean prototype takes 4 to 5. A turn's few dozen messages each touch a different
cold partition. The goals were half of that time, and 1.5 KB of heap for a message. **Both are missed:** the loops take about 15% less, and a message allocates 5 KB.

## The profile

Three nodes on three cores of a busy Intel virtual machine, at 36,000 messages a second in requests of three. It counts no cache misses, so those are inferred from where samples fall.
Shares are of the protocol loops' samples, in one profile each.

| Part, % | Before | After the two changes of layout |
|---|--:|--:|
| A follower decodes an append and checks its payload | 4 | 4 |
| It copies the entry to its log | 2.6 | 0.6 |
| It copies the entry to the journal | 2.6 | 1.6 |
| It makes an Ack and has that wait | 1.0 | Under 0.6 |
| Finding and loading replicas, for appends and Acks | 3.7 | 4.9 |
| A follower's fold | 8 | 10 |
| A leader takes the batch | 10 | 9 |
| It sends, counts, folds and answers | 19 | 19 |
| Sending envelopes, with the kernel | 10 | 13 |
| **The loops, in µs for a message**, beside a load that cost 27.2 in both | **29.1** | **24.6** |

The second run had twice the envelopes, as its loops woke more promptly. No method has over 5% to itself. The checks of leg, term, leader and floor, which a flat table would replace, are under 2%.

## Options

**Journal an envelope as it came, and sort it into partitions later. Not built, so this is reckoned from the profile.** A follower would still decode each append, check its payload, copy it twice and
fold it. It would save the look-up, the copy to a cold buffer and the Ack's objects: about 9% of the loops. Votes, snapshots, checkpoints, reads and resets would each have to sort first.

**Keep each log exact, and lay out by arrival what is costly (built).** That takes the copy and the Ack's objects, with nothing unsorted and no new format.

| Change | Why Raft's rules hold | Its own gain |
|---|---|---|
| A follower's small entries lie side by side in chunks (`EntryChunks`) | Only their addresses change. A chunk is used again once it is empty | 2% of the loops, by the profile |
| A turn's Acks and leaders' syncs lie in one flat queue, and are one wait for the journal (`SyncWaiters`) | Each is addressed when it is made. The wait begins after the turn's appends, and releases only that turn. A later vote could always pass a held Ack | About 1%, and 130 bytes |
| A leader loads its state for a fold, and no longer for each Ack. It parses an entry to find a seal only while it is sealing | They change no outcome | 1% for the parse. The loads' gain did not show |
| A fold's reply comes from one builder | | 200 bytes |
| [A gap between envelopes](peer-pacing.md#few-peers-many-writers) | | 1.6 µs of system time |
| [No closures](a-cheaper-batch.md#closures) | | None that could be measured |

The mutants `sync-release-later-turns` and `chunk-reused-with-an-entry` break the first two. Sixty seeds did not notice the first of them, so `SyncWaitersTest` does.

## Figures

`scripts/measure share` with the data in memory, 26 s of warm-up and 10 s timed, in turns on a 32-core AMD EPYC virtual machine. It compares all but the last change. The load's cost shows the host's drift.

| | Before | After |
|---|---|---|
| Protocol loops, µs | 24.4, 24.7, 21.8 | 22.1, 19.4, 20.0 |
| The load, µs | 49.5, 56.0, 49.4 | 56.4, 51.3, 54.1 |
| The first over the second | 0.49, 0.44, 0.44 | 0.39, 0.38, 0.37 |
| All of the servers, µs | 84.1, 80.8, 69.4 | 78.1, 76.5, 73.3 |
| Allocated, bytes | 5,863, 5,775, 5,738 | 5,059, 5,074, 4,892 |

## What is left

A full loop, whose turns are long, still takes 15 to 17 µs for each request. So fewer turns can give little more, and the rest is spread over some hundred methods and some 25 passes over a batch's bytes.
Half would take a leader with a few objects for each partition, where it has about 45, and a fold that parses no Protobuf.

Of what the loops allocate, 30% is the copy of a batch that consumers' `Tail` keeps, and 8% is the `Reply`. The copy [has since gone](allocating-less.md).

Large batches still pass through `Outbox` and `EnvelopeCodec`. Lending the array to the links would save 2 of a byte's 31 copies, and was not built. Nor was combining checksums.

**Wrong guess:** that a steady path past a follower's checks would pay. The time was in the copies' destinations.

# Packs that die whole

**Problem.** A pack mixed topics, and was left alone until half of it was dead. Its remnant was then merged with new records. With
retentions of 2 and 24 hours, files took 1.4 times the retained bytes. More was freed only on a low disk, by a merge that could take half of the
free space, reserve included. So a disk whose retained records took 60% of it refused writes.

## Options

- **Punch holes where runs have died.** It needs no rewrite. But a restart brings removed records back as held, a hard-linked backup would lose
  them too, and a punched copy in a later pack would hide a good one. It was not built.
- **Tell the store each topic's retention.** That misses `retention.bytes` and DeleteRecords.
- **Estimate it.** Chosen. A partition's start moves as fast as records come, so a run lasts as long as its timestamps are ahead of the start's
  (`Expiry`). A merge divides its records by that, to within an eighth, and such packs join only their like.
- **Bound dead bytes.** Chosen too, for what the estimate misses. Beyond a 14th of the live bytes, or beyond the room above the reserve, the
  emptiest pack is rewritten. A pack is at most a 32nd of the store, since a merge holds it twice.

Only a disk that already refuses writes, a damaged pack or a store that is set aside may borrow from the reserve. Joins and rewrites take turns.
Either can be due for hours, and new packs that are not joined fill the heap.

## Figures

`AgeingTest` runs the real store on a memory disk for three days of a fake clock: 48 skewed partitions, records that do not compress, and up to 58 MB
retained. Merges take no time there. Each cell has the files' mean and worst size for a retained byte, and the writes of a byte, over the last two days.
The copied history is measured over its first day.

| Retentions in hours | Before | The bound alone | Expiry alone | Both |
|---|---|---|---|---|
| 24 | 1.02, 1.04; 2.8 | 1.01, 1.04; 2.0 | 1.01, 1.04; 2.0 | 1.01, 1.04; 2.0 |
| 2 and 24 | 1.42, 1.53; 3.4 | 1.07, 1.12; 2.7 | 1.05, 1.19; 2.1 | 1.03, 1.12; 2.1 |
| 1, 6, 12 and 24 | 1.33, 1.46; 3.5 | 1.07, 1.12; 4.5 | 1.10, 1.47; 2.4 | 1.06, 1.12; 2.5 |
| 2 and 24, after a copy of the history | 1.36, 1.64; 3.3 | 1.07, 1.12; 5.1 | 1.08, 1.18; 2.2 | 1.05, 1.12; 2.2 |

So the bound gives the space, and the estimate saves the writes that it would cost. Records with constant timestamps get the bound alone.

A real node with a disk of 1,000 MB took 13 MB/s into two topics that retained up to 597 MB. It had refused 341 and 821 of 90,000 batches, and now
refuses none. The disk holds 660 to 705 MB, with the journal.

**Wrong guess.** That grouping would do by itself. Until a partition first loses records nothing is known of it, and the packs of that time stay mixed.

## Several writers

One thread compressed all that a node took in. A pipeline of blocks would have copied each byte twice more, also for records that do not compress. So
a write is cut into up to four packs instead, each with its own thread. Smaller packs take more merging, so that happens only while the store is behind.

`StorageBenchmark.copyIntoPacks` adds 2.2 GB of 600-byte JSON batches whenever the store has room. Alternating, on 4 cores of a busy machine, one writer took in
222, 207 and 240 MB/s, and four took 509, 562 and 631. A node uses one less than it has cores. That is the store alone, with no network and no digests.

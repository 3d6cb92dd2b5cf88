# The cleaner

[Compaction](compaction.md) leaves all that needs a key to a port, since the core parses no payload. This entry is about the Kafka side of that port, and what a pass costs.

## Choices

- **Records are copied byte for byte**, under the batch's old base offset and base timestamp. Only the header changes, and there is no object for a record.
- **Keys are mapped by SipHash-2-4 of 128 bits**, with a new random seed for each pass. The map lies outside the heap, and grows fourfold from 32 KiB to 32 MiB, as most passes are tiny.
- **A batch is expanded as a stream**, since it may hold 128 MiB. Kept records go to the codec a megabyte at a time. Under 1 KiB they stay plain, if that is no larger than before.
- **A batch that cannot be read fails the pass.** Keeping it whole would let compaction go on. But its values would then outlive their tombstones.

## What else had to change

- A run counted at least a byte for each offset. One sparse batch made its pack look full, and removed records beside it stayed (`SparseBatchesTest`).
- The Kafka port caches a partition's latest batches, and for a quiet topic never evicts them. A consumer could get a value from there, and ask the store for a tombstone that had expired.
  Emptying the cache every 5 s was tried first. Now each swap tells the cache.
- A search for a forgotten producer's batch proves nothing once a read has shown a cleaned prefix. The leader's verdict may be older than the swap.

## Speed

The cleaner alone, in MB of values for a second of CPU. The batches are in memory, with Zipf keys and values of 200 to 1,000 bytes that are half zeros. It is one run on a busy machine.

| Records in a batch | Codec | Map | Check | Rewrite |
|---|---|---|---|---|
| 1 | none | 1,005 | 761 | 690 |
| 1 | zstd | 59 | 73 | 79 |
| 25 | none | 3,487 | 3,110 | 2,389 |
| 25 | gzip | 383 | 383 | 115 |
| 25 | snappy | 1,568 | 1,469 | 1,075 |
| 25 | lz4 | 2,323 | 2,262 | 826 |
| 25 | zstd | 1,128 | 1,074 | 290 |

Three nodes on 20 cores of a quiet machine, with `TABLE_MB=1500 SECONDS_TIMED=6 scripts/measure compaction --warm-up 10s`. The runs alternated, and 37% of the records stay.

| | Baton | Kafka 4.4.0, without fsync |
|---|---|---|
| MB for a second of all servers' CPU | 66, 68, 60 | 138, 139, 133 |
| Seconds, alone | 7.0, 7.1, 7.3 | 3.1, 3.6, 3.6 |
| Seconds, beside 15,000 messages a second | 19.6, 19.7, 26.7 | 5.2, 5.0, 4.7 |
| Their acknowledgement p99 meanwhile, ms | 20, 21, 20 | 47, 42, 57 |
| The same with no compaction | 16, 22, 17 | 39, 41, 43 |

**The goal was Kafka's bytes for a core, and Baton has half of that.** The guess had been that two members that select must cost less than three that each clean.
But selecting is a small part. For 400 MB on three shared cores, the nodes' threads used:

| Thread | Share | Work |
|---|---|---|
| The protocol loop | 26% | Much of it interpreted or spread thin, and copies into the store's buffer |
| The cleaner | 17% | Most of all, look-ups in the map and copies of batches |
| The store's writers | 15% | Three quarters in the kernel |
| The store's readers | 15% | The inputs are read four times, each time into new arrays |
| The compilers | 15% | |
| Transfers | 10% | Two copies of the output |

No function had more than 5%. On those three cores, with 500 MB, the two systems had seemed close, at 47 and 55 MB a second. That misled, and nothing was tuned.

Not tried:

- Note which offsets survive while mapping. The checker then needs no second read of the uncleaned records, and the leader no second look-up.
- Give the cleaner the store's blocks as they lie, in place of an object and an array for each batch.
- Keep one zstd context, for batches of one record.

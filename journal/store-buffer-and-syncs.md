# The store's buffer, and its syncs

**Problem.** Unwritten batches were heap objects, which every young collection copied. A fixed budget of 32 MiB held back answers at high
rates. On `segments` a flush took an fsync for each partition, and every handoff asked for one.

All runs were on a 32-core VM at a load of 30 to 90, so counts are good and times are rough.

## Where batches wait

| Option | Verdict |
|---|---|
| Pages for each partition, written as they are | Saves the writer's copy, but 8,000 replicas hold a partly empty page each, and the checksum takes the same cache misses as the copy |
| Pooled arrays on the heap | On a large heap they are not humongous, so young collections copy them until they are tenured |
| **Native slabs, filled in order of arrival, and a `long` for each batch** | Chosen. The loop writes sequentially, and the writer gathers each partition's batches |

`StoreCostBenchmark`, one run each. "Before" includes making the batch that it keeps, as the fold did.

| 1,200 partitions, 670 bytes | Loop, µs | Beside it, µs | Bytes allocated | Collections in 20 s; longest | Ticks of 2,800 held back |
|---|---|---|---|---|---|
| `segments`, 300,000 a second, before | 0.83 | 1.95 | 959 | 10; 97 ms | 664 |
| After | 0.57 | 2.78 | 85 | 2; 20 ms | 0 |
| `packs`, before | 0.84 | 2.55 | 1,118 | 11; 147 ms | 1,385 |
| After | 0.61 | 1.71 | 54 | 1; 9 ms | 0 |
| `segments`, 75,000 a second, before | 1.72 | 4.17 | 1,017 | 6; 88 ms | |
| After, without the look-ahead below | 1.17 | 5.06 | 82 | 1; 41 ms | |
| `packs`, before | 1.53 | 4.39 | 1,134 | 10; 208 ms | |
| After | 1.20 | 2.41 | 52 | 1; 17 ms | |

The aim of 1 µs in all is missed. A C program needs 0.6 µs only to write and sync 700 bytes here, and the two copies and zstd's probes
come on top. `segments` got dearer beside the loop: its thread now allocates blocks and submits I/O for each write, and with 2 GB of other
programs' dirty pages it never got to use `syncfs`. Batches of 750 KB cost 707 µs before and 695 after on `segments`, and 949 and 796 on `packs`.

Reading each batch's header was a sixth of the profile: a cache miss that the next one had to wait for. Touching 16 headers ahead took
`packs` from 3.1 and 3.4 µs to 2.4, together with the writeback below.

**Wrong guess.** Catch-up reads seemed a third slower afterwards. The benchmark's own check had become slower, for another class of
`ByteString`. With that mended they are 322 to 1,097 MB/s, against 297 to 829.

## Syncing 1,200 files

A C program appended 110 KB to each of 1,200 files and made them durable, beside a thread that synced 50 KB at a time as the journal does. Three runs, in ms:

| | Takes | CPU | The journal's p99 |
|---|---|---|---|
| An fsync for each | 2,397 to 6,621 | 309 to 595 | 19 to 26 |
| The same on 8 threads | 1,299 to 1,648 | 542 to 704 | 27 to 68 |
| `sync_file_range` on 16 files at a time, then an fsync for each | 1,670 to 2,866 | 200 to 328 | 24 to 27 |
| `syncfs` alone | 622 to 3,400 | 11 to 28 | 47 to 258 |
| **`sync_file_range`, then `syncfs`** | 373 to 741 | 111 to 125 | 26 to 38 |

At 56 MB/s a checkpoint has 2.4 s before the journal holds back its answers, so the first row is too slow. `syncfs` also flushes other
programs' pages in a burst. So writeback runs with each write, which keeps nodes that share a disk from doing that to one another, and a machine with many
dirty pages gets the third row.

A handoff now writes and syncs only its own partition, and such rounds are a second apart.

## What is left in `share`

The aim was to halve the store's 6.5 µs a message and the journal's 5.5. Neither was reached.

**The store** pays for each partition in each write, and not for bytes: three opens, an I/O to submit, an index page and an inode. A budget of an eighth of the heap, and not a sixteenth, makes one write between checkpoints
in place of two. `StoreCostBenchmark` on `segments`, alternating, in µs beside the loop: 2.88, 2.25 and 2.58 before, and 2.36, 1.77 and 2.30 after. Halving it needs fewer files, which is what `packs` is.

**The journal** pays for each sync. A C program that wrote and synced 48 KB took 106 to 127 µs of CPU through the page cache, and 88 to 116 past it, with or without `O_DSYNC` and huge pages. Most of it is three sleeps:
for the work, the write and the flush. A thousand syncs a second on each node are 4 µs a message, so only fewer syncs can halve it.

# Two store formats, written once

**Problem.** `segments` and `packs` must really differ on disk, yet holes, damage, indexes and buffering should
each be written once. Records arrive out of order, are removed and added again, and must survive any crash.

**Choice.** Both formats store *runs* of checksummed blocks with a sparse index. One reader and one map of which
run holds which offsets serve both. A format decides only where runs go, what a sync takes and how space is freed.
The alternatives below were reasoned, not built.

- **No manifest and no tombstones.** Records are facts, and the core repeats its removals after a start. So it is
  enough that the higher file number wins. That needs two rules: a merge takes its number before it lists its inputs,
  and a segment never grows under a later one.
- **The index is a hint, read from disk.** Syncing it would double a flush's fsyncs, and an index in memory
  would take some 600 MB a TB. Each entry has its own checksum, and a bad one only lengthens a scan.
- **No cache of open files.** An open costs microseconds, beside a read of 256 KiB or an fsync.
- **A pack's block holds one partition.** Blocks across partitions would compress quiet ones better, but damage would
  spread and a merge could not copy blocks as they are.

**The cost of `segments`** is an fsync for each partition in a flush: 323 to 517 ms for 4 MB over 1,200 skewed
partitions, against 38 to 41 ms for `packs`. `syncfs` would be one call, but it waits for everything else on the file system.

## Side by side

Both stay. `segments` is cheaper for big batches that do not compress, and `packs` flushes and opens far faster over many partitions.
On a busy 32-core VM, at 108ae77:

| `scripts/measure batches`, three alternating runs | `segments` | `packs` |
|---|---|---|
| Servers' cores for 120 MB/s | 1.32, 1.53, 1.44 | 1.93, 1.81, 1.94 |
| A node's store afterwards, MiB | 2,903, 2,919, 2,919 | 2,915, 2,930, 2,912 |

We expected `packs` to use less disk, but this load's values did not compress, so it paid for zstd and for merges and gained nothing.

| `StorageBenchmark`, one run, half-compressible payloads | `segments` | `packs` |
|---|---|---|
| 1,200 partitions, 600-byte batches: write, MB/s | 203 | 201 |
| catch-up read, MB/s | 457 | 442 |
| flush of 4 MB, ms | 558 | 24 |
| opening the store, ms | 162 | 25 |
| 16 partitions, 16 KB batches: write, MB/s | 651 | 567 |
| catch-up read, MB/s | 747 | 614 |
| The journal's p99 during a copy, ms | 23 | 18 |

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

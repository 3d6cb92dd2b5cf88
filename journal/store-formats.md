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

## Details that the manual leaves out

These are as of 0.11.0.

### Limits

| What | Limit | Past it |
|---|---|---|
| Journal to replay at a start | 512 MiB, or 256 on a disk that is nearly full. More on a node with much state or a large `checkpoint.bytes` | Acknowledgements wait for a checkpoint, and then the node takes no records |
| Records not yet written to the store | As much as an eighth of the heap, up to 256 MiB, **outside the heap** | Acknowledgements wait. At twice that, the node takes no records |
| Recent records kept for reads | A 64th of the heap, up to 64 MiB | They are read from the files |
| A journal file, a segment and a pack | 32 MiB, 64 MiB and 4 GiB | The next one starts |
| The tail files of `segments` | About 64 files, and the heap's size, up to 1 GiB | Their oldest records move to segments |
| Batches that are [written once](../docs/architecture.md#storage) | From 12 KiB, while they are three quarters of what the node takes in and its disk has twice the reserve free. In `packs`, only those that do not compress | They are written to the journal and to the store |
| Removed records in their files | An eighth of the rest, or 512 MiB if that is more. The files also keep other entries, deleted ones too: seldom over a quarter | Files that have lost a quarter are rewritten. A 16th will do on a disk that is filling up, and any loss on a full one |
| Removed records in `packs` | A 14th of the retained bytes, or 128 MiB if that is more | The emptiest files are rewritten |
| Compaction | A node cleans one partition and checks another at a time. Each takes 1.1 million new keys in a pass, in up to 40 MiB **outside the heap** | Other partitions wait, and later keys take another pass |
| A compacted batch, compressed again, if need be at a high level and with its producer's window | About twice its size, or the node's [largest batch](../docs/limits.md#one-request) if that is more | The partition's compaction stops, and `status` says why |

On a small disk these shrink with [its reserve](../docs/operations.md#when-a-disk-fills-up).

### The data folder

    lock                       held while a node runs
    identity                   disk id, node id, cluster and store format
    origin                     tells a copy of the folder from the original; it may be missing
    restored                   empty; an operator's word that the folder is a backup
    turn-back                  only after a peer has seen this disk further on
    journal-DISKID/manifest    the first and last file, and where replay starts
    journal-DISKID/N.log
    journal-DISKID/end         how far the journal is known to be durable; it may be missing
    segments/TOPIC-INDEX-OFFSET-N.segment, .index
    segments/N.tails           quiet partitions' latest records, laid out as a pack; segments hide them
    segments/full.tmp          the segments that a start need not open; it may be missing      or
    packs/N.pack
    packs/TOPIC-INDEX-OFFSET-N.segment, .index, full.tmp   copied and cleaned history, compressed; segments hide packs
    segments/N.refs or packs/N.refs          references to large batches, laid out as a pack; segments hide them
    segments/N-M.batches, N.links, or packs/ a hard link to journal file M, which has their payloads; the list of N's links
    segments/erasures or packs/erasures      only after abandon or recover
    segments/checkpoint or packs/checkpoint  a copy of the journal's last checkpoint, for restores; it may be missing
    segments/owner or packs/owner            the disk id and the realm under which the store was written
    segments-aside-N/ or packs-aside-N/      a store of another disk id
    clock                      shows a jump of the clocks, or an outage, to the next run; it may be missing
    scrub                      how far the check of the store has come; it may be missing
    scratch                    only while a move's plan times the disk; a start deletes it

With a `journal.dir`, `journal-DISKID` is there, beside a `lock` and an `origin` of its own. `DISKID` is in hexadecimal, and the other numbers are decimal. A short segment has no index. A name that ends in `.tmp`
is a file that was still being written, or that an earlier build must delete: `full.tmp`, and tail files below level 6. `copied-journal/` is unfinished too, a folder into which a restored folder's journal is copied for its new disk id.

A partition is a topic's number and then an index, 32 bits each. Topic 0 is control, 1 the catalog and 2 the group
shards, and users' topics count from 16. Pending scheduled messages are stored as up to nine more partitions, called
**lanes**, whose index has the lane's number plus one in its top byte. [Cleaned chunks](../docs/architecture.md#compaction) are
stored under 15 there. In place of offsets they have addresses: their slot times 2^28, plus the distance from the chunk's
first offset. A cleaned batch's count includes the removed offsets before it, and its payload has its true base offset.
Under 14 is a compacted partition's **manifest**: one batch with its `Snapshot`, without commits, whose offset is that snapshot's index.

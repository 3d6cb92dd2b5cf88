# Tail files: `segments` pays for bytes, not for partitions

**Problem.** With 4,800 replicas on a node, each write of 64 MiB touched about 8,000 files, and each checkpoint synced them. The store's
own unsynced indexes passed the limit of dirty pages at which it gave up `syncfs`, and only `syncfs` cleaned them, so that latched. The
journal then [held back every answer](store-back-pressure.md), and `stress` collapsed with no move and no storm.

## Options

| Option | Memory for unwritten records | Journal between checkpoints | Format |
|---|---|---|---|
| A file for each partition, as before, but always with `syncfs` | 128 MiB | 128 MiB | Same |
| Larger, rarer writes | 512 MiB, and it must grow with the partitions | 512 MiB, likewise | Same |
| **Tail files at level 5** | 128 MiB | 64 KiB for each partition, up to 512 MiB | Same after each flush |
| **Tail files at level 6** | 128 MiB | 128 MiB | New |

`ManyPartitionsBenchmark` keeps all four. It takes in 700-byte batches over 4,800 skewed partitions as fast as the journal answers, for 9 s
with checkpoints. These are three runs on 4 cores of a quiet VM with ext4, at "Write the quiet partitions of segments to shared tail
files". The old kernel is played by `os.version`.

| MB/s | With `syncfs` | As before Linux 5.17 | The store's CPU for a MB, over both |
|---|---|---|---|
| A file for each | 133, 147, 175 | 95, 90, 88 | 5.5 to 8.7 ms |
| Larger, rarer | 183, 334, 309 | 251, 207, 236 | 3.3 to 6.9 ms |
| Tail files, level 5 | 200, 259, 216 | 179, 166, 139 | 4.9 to 6.8 ms |
| Tail files, level 6 | 159, 185, 181 | 159, 145, 150 | 4.7 to 5.8 ms |

The rule that 32 KiB or more is appended at once came after these runs. With it, one run each on a crowded machine cost the store 10.5 ms a MB with a file
for each and 6.5 with tail files. With 1,200 partitions that was 6.4 and 5.3.

**Larger, rarer writes are the fastest here, and were not chosen.** They need four times the memory and the replay, and more again with
more partitions. Tail files keep both fixed at level 6, and hardly depend on the kernel. Their price is that a quiet partition's bytes are
written twice. A source node of `stress` takes in about 20 MB/s.

This disk syncs in 0.1 to 0.3 ms and was not shared, which flatters the first row. `TailFilesTest` counts instead: 100 flushes of 400
partitions sync under a fifth of the 40,000 files.

## Rules

- A write's partitions with under 32 KiB go to one tail file, if there are 64 of them. [A large write](written-bytes.md#the-bytes) lowers that to 8 KiB. A tail moves to its segment at 128 KiB.
- A tail also moves once 64 files, or up to 1 GiB, have followed it. Each partition gets from half of that to all, by a hash, or the quiet
  ones would all move in one write.
- A tail file is deleted only after the segments that took its records are synced.
- At a start a segment hides a tail file, whatever their numbers, since tails move into older segments. So offsets that a segment's file
  still has, though removed, never go to a tail file.
- At level 5 a tail file has the name of a draft, which the earlier build deletes, and a flush empties it. So the journal has all that it holds.
  At level 6 the first tail file raises the version of `owner`, and that build refuses the folder.
- An old kernel gets `syncfs` too, and then the fsyncs, which find little left to do.

A node with 2,000 partitions was killed with tail files on its disk, twice at level 5, and the release of level 5 then served every record.

## Wrong guesses

- That level 6 would beat level 5. It syncs and checkpoints more often, and moves tails on the writing thread. Its profile is flat: about half of the
  time is in writes to the page cache, of which it makes twice as many.
- That the store may read during a replay. Moving a tail used the thread's read buffer, in which the journal's frame still lay. Seed 28 of the simulator found it.
- That a loss could be reported after the write that found it. A read in between got nothing for offsets that counted as held. `StoreModelTest`
  found that. Merges of packs had the same window.

## A start that opens no full segment

A start read two headers for each segment. Now one file lists those that are full and durable, and is written again when a 64th has changed.
It has the name of a draft too, so a build that might reuse a listed number deletes it.

A forged store of 4 TB had 120,000 files, on a freshly mounted loop device with direct I/O, on 4 cores of a busy machine. From the process's
start to its first ListOffsets took 39.2 and 33.4 s before, and 4.4, 4.0 and 3.9 s now. An empty node takes 2.1 to 2.5 s. The first start
after the upgrade has no list, and took 34.5 s.

**Cost.** A full segment that was cut short while the node was down is no longer found by the start, but by [a check 10 s after it](bugs/cut-segment-counts-as-a-copy.md).

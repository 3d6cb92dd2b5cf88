# What a node writes, and when

**Problem.** A message of `share` cost three nodes 5,500 written bytes, for 600 of value, and nobody could say what they were. A disk at 90% waited 7 to 12 s with no move.
On real machines a node read 16 to 23 MB/s from its disk with memory free.

## The bytes

`baton_disk_written_bytes_total` counts them by kind. These are bytes for a message on three `segments` nodes, from `scripts/measure share --rate 25000`: one run each, on ext4 and four cores of a busy VM.

| | Before | After |
|---|--:|--:|
| The journal's records | 2,317 | 2,294 |
| Its padding | 86 | 84 |
| Checkpoints, twice | 134 | 78 |
| Straight into segments | 1,749 | 2,103 |
| Tail files | 335 | 0 |
| From those into segments | 317 | 0 |
| Partial pages, indexes and inodes: the rest of what Linux counts | 291 | 347 |
| **Total** | **5,230** | **4,906** |

"Before" already wrote no zeros. Two copies of a batch are 4,400 by themselves, so **the required 4,700 is missed by 4%**. What is left above the two copies is a cost for each partition in each write, about 16 KB.
Only larger writes would lower that, and they need more memory and a longer replay. Writing an index only at every eighth block would save about a third of it, and have a start read 300 MB more. Neither was built.

| Change | Why it gains |
|---|---|
| A checkpoint waits, for up to half its interval, to take the place of the store's next write | Its flush had found a remainder, so small for each partition that it went to a tail file. The change had once been taken back, for a story that failed by its seed |
| A write that has 64 KB for each of its partitions appends them all, down to 8 KB | An append wastes two or three pages, and a tail file the whole record. A write of many partitions is as before |
| A pack's small writes are gathered | Each label, short block and index was a system call |

The first two were measured only together.

**The reads** were the copy of each checkpoint. It scanned, past the page cache, every frame from the checkpoint's first record to its last, and a full loop spreads those over up to a second of live traffic.
It now reads its own bytes alone, which are half of the checkpoints' row. That cause is from reading the code: the run on real machines was not repeated.
The store's threads took 8.9 µs a message here, and now take 5.7, as nothing is written and read a second time. Their 0.35 to 0.5 of a core on real machines was not profiled.

## A disk at 90%

`scripts/simulate load disk-90 --control`, with a storm. [The model's cause](a-model-of-load.md#what-it-shows) was zeros, and writes of the store that starve the journal.

| | Worst wait by seed, s | Mean time to commit, ms |
|---|---|---|
| 0.9.0 | 2.9, 6.6, 7.9 | 270 to 800 |
| No zeros on a busy disk | 2.6, 1.7, 3.1 | |
| The same, with that day's other changes, such as no verdicts on lateness | 2.3, 2.1, 2.4, 2.0 | 85 to 115 |
| The store gives way, and writes 2% less | 0.75, 0.80, 0.77, 0.74 | 26 to 31 |
| The same at 52 MB/s, which is 90% again | 0.78, 0.74, 1.13, 0.90 | |

On real processes, `rationed-control` at 90% ran three times each, alternating, for 25 s on 32 cores, with all of that day's changes. It waited 1.8, 1.5 and 1.3 s on rations of 52 to 57 MB/s.
Release 0.9.0 waited 1.7, 2.0 and 1.0 s, but its own use gave it rations of 74 to 77, probably as it was metered while it wrote zeros. So its 7 to 12 s were not seen again, and it was not run on the smaller ration.

**Zeros** save each sync a commit of the file system's log, for one pass through the file. So they pay only where frames are under about 32 KB, and a disk that is behind has large frames. Any other new file has a hole.
The rule needs no clock and no signal of room. The model does not charge for those commits.

**Giving way.** After each megabyte, a write of the store waits for the journal's sync if that has taken 10 ms. It stops waiting once it has a backlog of its own. So the disk is never idle, the store gets at least a megabyte for each frame,
and a journal that keeps up costs it nothing.

**Not built: spreading a write over the time until the next**, as PostgreSQL does. At 90% the store needs 45% of the disk and a burst gets 50%, so it already writes nearly all the time. The journal lacked priority, and no pace gives that.

## The journal on its own disk

`journal.dir` needs no new format but a version of `identity`, which says that the journal is elsewhere. A journal that is missing beside its store was lost with the disk.
One that is missing from another disk may be unmounted, on every node at once, so the node refuses to start. The store's copy of the last checkpoint shows whether the two disks are of one time.
A model tester found that 0.9.0 still refuses a folder whose journal has been moved back, as only a start of this release lowers the version again. That stays, and the manual has the step.
Without the version, an operator who only deletes the setting that 0.9.0 does not know would have it take the journal for lost. A start lowers the version before it reads the journal or the store.
Hard links do not cross disks, so [large batches](big-batches.md#written-once) are then written once to each. Its gain was not measured on two real disks.

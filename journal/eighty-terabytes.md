# 80 TB on test machines

**Problem.** A move of 80 TB had only been calculated, at 14 to 24 hours. A node of 4 TB had run only as sparse files, with no chunks in its state.
[The manual](../docs/performance.md#80-tb) has the figures, and [another entry](history-written-once.md) the changes that they rest on.

## The counts

| How to shrink a node | Verdict |
|---|---|
| Settings for the sizes | Nobody else would want them |
| A system property | The core reads nothing from its machine |
| **The job changes six constants in a copy of the build** | Chosen. It fails if one of them is no longer there |

A 1,024th, and not a hundredth, lets three replicas and a move fit in 18 GB. Each file then costs far more than its bytes, so the job's times say little of a true node's.

**What broke.** A `packs` store listed all of its 58,000 new segments after each write, to choose a merge. Stacks of a node under repair showed that. It now looks only at those that have lost records. The gain was not measured.

**What held.** Heaps stayed under 190 MB. A checkpoint is 10 to 15 MB, so it costs a tenth of the journal's 128 MiB, twice. `rationed-copy` does not have that cost: 8 MB/s at the peak, or about 50 minutes.
Keeping closed chunks' lists out of checkpoints would remove it, and was not built.

A node remembers the chunks that it has checked until its next handoff, expired ones too. That is about 25 MB.

**Not traced.** Turns of 0.9 to 2.0 s came while the topic was created and filled, and in repairs, with six nodes on four cores that also ran simulations. Nodes found each other short of CPU then.

## The rate

The disk was used to 85%, which is where a node calls its disk short (`OwnQueues`). So that limit sets the time, and each 1% of the disk is worth 12 minutes.

| The store may write for | In the model's `disk-90`: worst wait | Seconds with waits of over 1 s beside background work |
|---|--:|---|
| 85% of the time | 1.2 s | Too few to fail the check |
| 90% | 1.5 s | 4, which fails it |

90% would give about 7.4 hours in place of 8.4, by calculation. It was not kept, as live writes come first.

With reads in the ration too, the disk did 27 MB/s beyond its writes, and merges wrote 25. So nearly all reads seem to be the merges', and history's come from the cache, though the job does not count reads by kind.
What is left between 10.2 hours and 8 is then the cost of live records: a merge reads and writes each once more. Merging less during a move would need the heap for its runs, and was not tried.
At an eighth of the rates the result is worse. Steps of a megabyte and limits in milliseconds do not scale, and the cores were short.

**Live p99** is 0.6 to 1.7 times the control's where each node has its own disk. Where six nodes copy at 290 MB/s each on the one disk that holds their journals, it is three to four times.
The pacer lets syncs be 25 ms late for 60% of the time, which keeps waits under a second but not p99 within twice a control of 44 ms. That cause is from the contrast and the code: the syncs were not timed.

## A core's rate

A profile of six nodes that copied JSON to `packs`, in a move of 14 s:

| Share of the CPU | |
|---|--:|
| Expanding blocks: once for each check, and once more for each follower that is served | 20% |
| Compressing, on the leader | 12% |
| Reading and checksums beside those; writing | 10%; 7% |
| The transfer loop: the socket, a copy and a checksum at each end | 11% |
| Protocol loops, mostly cold code of the handoffs and idle work | 23% |
| Compilers | 14% |

So over a third does not grow with the bytes. A batch of a megabyte outgrew its answer's buffer and was copied twice more, which is mended.
A leader need not expand for its followers a block that it has just checked. That would save 8%, and was not built.

## Details that the manual leaves out

These are as of 0.11.0.

### Figures

| `scripts/measure` | Result |
|---|---|
| `copy`, of 3 GB | A core copies 197 MB/s to `packs`, and 246 to `segments`. A node takes 420 to 660 MB/s |
| Of 5 GB, untrained, beside another job | 172 and 160 MB/s for a core. The goal is 250 |
| The same with records that do not compress, on busy cores | `packs` writes 1.00 and 1.00 bytes for a byte |
| `copy-live`, beside 30,000 messages a second | A node takes 288 MB/s, and p99 goes from 44 ms to **178**. As a source, to **137** |
| `catch-up`, on an earlier release | 727 MB/s from a cold cache on `segments`. Kafka gives 756 |

**The time.** Each of Northwind's 90 `packs` nodes takes 2.7 TB, beside 50,000 live messages a second. Its disk is what limits the move. `rationed-copy` gives three such nodes that load and disks of 240 MB/s,
and copies records that do not compress. The hours are 2.7 TB divided by the rate of history, less the merges that a short run puts off.

| `rationed-copy` | The disk's use; of that, history, MB/s | Acknowledgement p99 in the control; in the copy, ms | Hours |
|---|---|---|---|
| Only writes count | 204; 95 | 20; 25 | 8.4 |
| Reads count too, unless the file was written in the last 20 s | 211; 82 | 49; 35 | 10.2 |
| The same at an eighth of the disk and the load, scaled up, on four busy cores | 191, 189, 185; 63, 63, 55 | 64, 38, 107; 62, 63, 59 | 11.9, 12.3, 14.2 |

A true node's checkpoints also list its chunks. By calculation they take 8 MB/s more, which makes it **9 hours, or 11 to 12 by the second row, on a disk whose reads share its limit. The goal is 8.**

For another move, divide a target node's share of the history by what is left of 85% of its disk's rate. Live records take 3.8 times their values of that, or 5 times with the reads of merges. The projection leaves out the network,
which must carry 100 MB/s into each target, and the sources, which each read 45 MB/s. A target needs [about 8 GB of page cache](history-written-once.md#what-is-checked-and-when).

**The counts.** `terabytes` shrinks chunks and files to a 1,024th, so that 4 GB stand for a node's 4 TB in 1,200 partitions. Six nodes and their clients shared four busy cores, which lengthens all times. One run each.

| A node | `segments` | `packs` | `packs`, after each move |
|---|---|---|---|
| Files; chunks; runs | 118,000; 177,000; 60,000 | 1,900; 204,000; 369,000 | 103,000, 91,000; 171,000, 175,000; 52,000, 46,000 |
| Live heap after a start, MB | 85 | 114 | 76, 69 |
| A checkpoint, MB | 10 | 15 | |
| From a start until it serves, with no records in the page cache, s | 21 | 15 | 9, 16 |
| The longest turn of any protocol loop in a start; a repair; retention; the move, ms | 122; 1,449; 106; 249 | 175; 860; 135; 682 | 84, 113; 521; 81 |

A true node has 240,000 chunks, and on `packs` up to 1.1 million runs, which would add about 100 MB of heap. In the run on `packs`, no live message waited over 1.7 s.

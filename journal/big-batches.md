# Big batches: copied less, and written once

**Problem.** With 1 MB batches at 120 MB/s, Baton carried 68 MB/s a core and Kafka 70 (one run each). The target is twice Kafka's.

All runs here are `scripts/measure batches` with 12 to 15 s of warm-up and 10 s timed, on a 32-core VM. Figures are the three servers' cores.

## Copies

A profile showed new 1 MB arrays everywhere, each zeroed and then filled: two for a block, and one at each end of a peer frame. Since 108ae77 a
block is laid out in a reused native buffer, and frames reuse their arrays.

| Alternating, on a quiet machine | | | |
|---|---|---|---|
| Before | 3.02 (the machine's first run) | 1.58 | 1.62 |
| After | 1.55 | 1.57 | 1.48 |

That is about 4%, and three runs cannot prove it. On a busy machine it had looked like a quarter (1.83 against 1.35), but those two runs
had different warm-ups.

Since cef0eff, journal frames and large envelopes are encoded straight into native memory.

| Alternating, untrained, at a load of 100 to 150 | | | |
|---|---|---|---|
| Before | 1.55 | 2.22 | 1.61 |
| After | 1.04 | 1.27 | 1.30 |

The copies that went were only 2 to 3% of the profile below, so much of that difference is the busy machine, or is unexplained.

A follower still copies a payload eight times: from the socket, into a whole frame, to the heap, into its own array, into a journal frame,
to the journal's pages, into a block, and to the store's pages. It takes three checksums: frame, journal and block.

| A node's CPU from 15 to 25 s after its start, before cef0eff | |
|---|--:|
| The compilers | 24% |
| Copies and checksums in Java | about 18% |
| Writing and syncing, in the kernel: the store, the journal | 9%, 8% |
| Sending and receiving, in the kernel | 12% |
| The rest, which is flat | about 29% |

**Wrong guesses.**

- Regions of 4 MB, so that a batch is no humongous object for G1: 1.49 against 1.50. Young collections then copy the batches instead.
- Parsing a frame straight from native memory. Protobuf parses only arrays, and makes one.

`O_DIRECT` cost a small C program 0.2 ms of CPU for a megabyte, against 0.45. That would save a node under a tenth, and send every reader that
is a little behind to the disk, so it was not built then. [The second attempt](#a-second-attempt) built it.

**At the port.** A large request without TLS is read straight into its buffer, up to 512 KiB at a time. In one profile each of `batches` at 60 MB a second on four crowded cores,
reading fell from 13.2% of the client loops to 10.4%. Those loops are an eighth of a node, so the node's 1.80 and 1.76 cores are within the drift.
The other steps were sized from these profiles, and not built: the copy into a batch's own array and the one into an answer are 0.7% of a node each, and the port's second checksum 0.2%.

## Twice or once

A payload is written to the journal, and again to the store. 523e046 leaves large payloads out of the journal and syncs the store in the
background. It acknowledges what is not yet durable, so it is no design, only the most that one could save. A safe one must also sync the store
before each acknowledgement, and take uncommitted records back out of it. That one was not built.

| Alternating, on a busy machine | | | |
|---|---|---|---|
| Twice | 1.32 | 1.53 | 1.44 |
| Once, unsafely | 1.24 | 1.22 | 1.28 |

**Choice: twice.** Once would halve the disk's writes, but saves 13% of CPU at best, far from the target. The profile agrees: the journal's
whole thread is 15%, and a safe design would keep its syncs. From 1.1 times Kafka's bytes, that gives at most 1.3. It would also cost the rule that
the store holds only committed records, on which copying and repair rest. Look again if disks, not cores, set the limit.

## A second attempt

**Problem.** The rebuilt data path gave 68 MB/s a core, where the release gave 81. One and a half times Kafka's is required, and it is **still missed**.

**Most of the regression is the compilers.** Large requests are few, so methods reach the JIT's thresholds one by one, and a node still compiles eight a second after a minute.
The job now reports that share. On an idle 32-core VM, after 18 s of warm-up, in cores for 120 MB/s:

| | All | Compilers | The rest | MB/s a core; without the compilers |
|---|---|---|---|---|
| Kafka 4.4, three runs | 1.44, 1.45, 1.38 | 0.32 to 0.37 | 1.05 to 1.09 | 83 to 87; 110 to 114 |
| Now, alternating with those | 1.64, 1.66, 1.66 | 0.59 to 0.62 | 1.03 to 1.06 | 72 to 74; 113 to 117 |
| 0.1.0, one run on another such machine | 1.34 | 0.19 | 1.15 | 90; 104 |

A node that has run for long should therefore equal Kafka, but no run was long enough to show it.

**The roofline.** Of the 1.04 cores, the kernel takes 0.44: six passes through a socket, three through the page cache, and the journal's I/O. The goal is 0.71, which leaves 0.27 for
user time, where we spend 0.60. About half of that is some 24 copies of each byte, at 1 to 4% of the whole each, as most read memory that is cold. The goal needs nearly all of them gone:
one native buffer from the socket to the journal, the links and the store, with counted references. [That is another data path](encode-once.md#options), for a load that is not ours.

| Change | Gain by itself |
|---|---|
| The journal is written past the page cache, from huge pages | A C program: 0.5 ms of CPU for a megabyte falls to 0.35, and to 0.16 with huge pages. The journal's system time fell from 0.13 cores, in 0.1.0, to 0.05 |
| A large frame is gathered straight into the array that it is read from | One copy less on each follower, 1.5% of a profile |
| A large batch is written from where it lies in the buffer | One copy less on each replica, 2.6% of a profile |

The first has a price: a restart reads the journal from the disk, which at 240 MB/s should add about a second.

**The store past the page cache** is built in "Write large batches past the page cache while nobody reads the files", and taken out again in the commit "Keep writing the store through the page cache". In one pair of runs the store's threads fell from
0.21 cores to 0.14, which is 7% of the rest above. But a consumer that restarts would then read its backlog from the disk that the journal needs, and Linux advises against mixing both kinds of
I/O in one file. It gains far more where a VM's host has yet to back the page cache's memory: there the store took up to 1.5 cores, and single runs mislead.

**Wrong guesses.** The pools' powers of two, their 16 MB of spares and humongous arrays: zeroing and the collector were each under 1% of a profile.
Lending an entry's array to the journal and the links would save about 4% by the same profile, and was not built.

## Written once

**Problem.** Disks did set the limit. A node that writes each byte twice carries at most half of what Kafka does on the same disk.

| Option | Least batch | Verdict |
|---|---|---|
| Append to the partition's segment at once, sync it beside the journal, and journal a reference | About 256 KiB, as each partition in a sync costs an fsync | Uncommitted and duplicate batches must be cut out of segments again, offsets are unknown until the fold, and `packs` has no such file |
| A shared file of payloads beside the journal | Any | Two syncs for each acknowledgement, a new journal record, and a replay that must tell a torn payload from a damaged one in a second place |
| Clone the journal's extents into the store | A page, if aligned | ext4 cannot |
| **The store keeps the journal's files** | Any: the limit is what reads can bear | Chosen. The journal's format, its sync and its replay are as before, and so is the protocol |

A write of the store links the files in which its large payloads lie, and writes a small pack of references to them. The journal reuses no file that has another name.
The table of steps and crashes is at the head of `ReferringFiles`. Three things keep it simple:

- **Only the fold makes a reference.** So an uncommitted, refused or repeated batch lies in a kept file as dead bytes, and nothing leads to it.
- **A reference becomes a block where runs are read.** Fetches, digests, copies, compaction and `recover` see what they saw before. A bad payload is a bad block, and is repaired from a peer.
- **The file system counts a file's users.** Neither side keeps a list of the other's needs, and a copy that parts the links is still right.

The journal finds a payload by the array that its entry was copied from, and checks both ends of the entry. A checksum as the key would let a producer craft two batches that pass for each other.

**What it costs.**

- A consumer that is behind the store's buffer reads from the disk, at least once, where Kafka's would find the page cache. Each batch is a read of its own. That is why the least batch is 12 KiB, just under Java's default, and not less.
- A kept file has other entries too, so a write keeps files only if three quarters of the journal meanwhile were such batches.
- Topics with different retentions share files. What is left of one is then read and written again, which is one read more than before.
- Each partition in each write is a run in memory. A heap of 4 GB allows a million of 48 KB or more. Beyond those a run needs a millionth of the disk, which is 4 MB on 4 TB. Merging files of references would lift that, and is not built.
- Each change between references and segments leaves a short segment, which a start must open. So a partition needs four times the least run to change, and stops at 16 of them.
- `packs` would lose its compression, so it tries zstd on one batch of each partition, and writes what shrinks as before.
- A kept file is written once, so it cannot be filled with zeros first. Each sync then also commits the file system's log.

**Measured** with `RATION=40000000 scripts/measure rationed-batches`, one run each, with all nodes and clients on four cores of a busy VM. Every node stores every byte, so no broker can take more than its ration.

| Offered, of the ration | Twice: written for a byte; acknowledgement p99 | Once |
|---|---|---|
| 45% | 2.04; 0.3 s | |
| 60% | It falls behind: 16 s | |
| 90% | | 1.05; 0.3 s |
| 95% | | 1.05; 0.4 s |
| 84% in values of 1 KB, in batches of 16 KB | | About 1.2 with the records' headers; 3.4 s. It kept the rate, and the wait was not traced |

On the disk of a quiet 32-core VM, `scripts/measure batches` ran three times each, alternating, beside another load in memory. "Once" has all of that day's changes, and Kafka was not run.

| At 120 MB/s | 0.9.0 | Once |
|---|---|---|
| Written for a byte on three nodes, as Linux counts | 6.3, 5.8, 6.9 | 3.3, 3.3, 3.5 |
| Acknowledgement p99, s | 2.2, 3.4, 4.5 | 0.13, 0.13, 0.47 |
| MB/s a core | 42, 87, 71 | 89, 101, 92 |
| The store's threads, cores | 1.58, 0.27, 0.38 | 0.05, 0.05, 0.07 |

Kafka had 83 to 87 MB/s a core on such a machine, so 1.3 times that is still missed. The protocol loop now has 0.8 of the 1.3 cores.

The ration charges only for bytes, so it does not show the file system's log. What is left beside the journal is checkpoints, which repeat the uncommitted batches twice.
At first they were 8% of the writes, and 90% of the ration had a p99 of 1.1 s. They are now up to twice as far apart while files are kept.

**A lagging consumer** is slower with small ones. Kafka's `consumer-perf-test` read 1 GB in 12 partitions from one node with `segments`, three times each, on four cores of a busy VM that other tests shared.

| MB/s | 0.9.0 | Once |
|---|---|---|
| Batches of 16 KB, just after writing | 217, 188, 273 | 162, 146, 149 |
| The same, with the page cache emptied | 159, 236, 318 | 178, 133, 160 |
| Batches of 1 MB, just after writing | 213, 230, 273 | 238, 182, 244 |
| The same, with the page cache emptied | 227, 217, 291 | 245, 176, 243 |

A second read was hardly faster. It was not profiled, but each batch is a read of its own, and a file that two writes share is always read past the page cache.

**Copies.** A referenced batch is spared the copy into the page cache and the block's checksum on each replica. Storage still copies it three times: into the journal's buffer, into the frame, and into the store's buffer.
The first could go only if the log lent its array until the sync.

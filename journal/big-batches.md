# Big batches: written twice, copied less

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
is a little behind to the disk, so it was not built.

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

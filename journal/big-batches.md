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

A follower still copies a payload nine times: from the socket, into a whole frame, to the heap, into its own array, into a journal frame,
to native memory, to the journal's pages, into a block, and to the store's pages. It takes three checksums: frame, journal and block.
In a warm profile, system calls that move bytes are about a third of all samples, and the compiler an eighth.

**Wrong guesses.**

- Regions of 4 MB, so that a batch is no humongous object for G1: 1.49 against 1.50. Young collections then copy the batches instead.
- Parsing a frame straight from native memory. The profile showed an array of the frame's size made anyway.

## Twice or once

A payload is written to the journal, and again to the store. 523e046 leaves large payloads out of the journal and syncs the store in the
background. It acknowledges what is not yet durable, so it is no design, only the most that one could save. A safe one must also sync the store
before each acknowledgement, and take uncommitted records back out of it. That one was not built.

| Alternating, on a busy machine | | | |
|---|---|---|---|
| Twice | 1.32 | 1.53 | 1.44 |
| Once, unsafely | 1.24 | 1.22 | 1.28 |

**Choice: twice.** Once would halve the disk's writes, but saves 13% of CPU at best, far from the target. It would cost the rule that
the store holds only committed records, on which copying and repair rest. Look again if disks, not cores, set the limit.

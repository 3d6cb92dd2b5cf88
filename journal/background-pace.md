# Pacing background work by the wait of live writes

**Problem.** Copies, scrubs and `verify` each had a fixed rate, and repairs had none. The copy's 100 MB/s was too slow for 80 TB, and still raised live p99
from 5 to 14 ms to 75. Scrubbing 4 TB read 91 MB/s. A `verify` went on after its command had ended, and the next waited behind it.

| Option | Verdict |
|---|---|
| A fixed limit on the wait | Usual waits differ tenfold between loads. Not built |
| Compare with the wait before the work began | A copy lasts hours, and a move's target has no writes before it. Not built |
| Lower the priority of the store's threads | The same threads write live records. Not built |
| **All nodes rest in the same second of every ten, and compare with that** | Costs up to a tenth of the rate, and only under live writes |

`BackgroundRate` has the rule. Its constants were checked against a model (`BackgroundPacerTest`), and not tuned on real nodes.

## Measured

One run each, untrained, with all nodes and the load on the same three cores of a busy 32-core VM. The aim is a p99 within twice the control's. **It is not shown.**

| Job | Copied, MB/s a node | Acknowledgement p99 in ms, control and meanwhile |
|---|--:|---|
| `copy-live`, 1 GB: the loaded nodes take the topic | 44 | 50, 59 |
| The same, as they give it away | 88 | 50, 164 |
| `refill` on `packs`, 1.4 GB | 143 | 16, 103 |

Neither miss was traced. In the second row the takers have no writes, so they never yield, and they share the cores. The third includes a cold JVM that takes its leaders back.
After these runs, a short lull stopped counting towards the usual wait. That was not measured.

Merges of packs [yield to the journal instead](overload.md#what-one-machine-is-short-of). **Not paced:** the store's write of a full buffer, which is a burst at any rate. Scrubs still read through the page cache.

## The minimum was too much for a full network

[Six real sources](tenth-on-real-machines.md#after-the-changes-to-elections) sent 50 to 70 MB/s each, with writes waiting over a second. When their move began, four of them sent 97 to 121 MB/s, and the next storm cost 6.6 s.
The pace had worked as designed: it stood at its minimum of 50 MB/s.

| Option | Verdict |
|---|---|
| A lower minimum for all work | Not built. Repairs and compaction must not crawl on a node that is always busy |
| A lower one for serving a move | Not built. Many readers' requests would queue at the holder, time out, and go by the link unpaced |
| **The reader holds back copies that are not urgent, while either end is nearly full and its writes wait 500 ms** | Chosen (`CongestedCopies`). It needs no new message |

A congested node then copies about 10 MB/s at most. The cost falls on `--copy-first`, whose handoffs wait for the copy.

## What a new timer found

A timer of the pacer's own shifted the simulator's draws, and three stories failed. The pacer now shares the probes' timer.

| Story | On other seeds | Outcome |
|---|---|---|
| A leader's disk fills to its last byte | 3 of 20 failed, before this change too | A bug. That member's write share of one byte made the partition refuse every batch. It now sets none |
| A full leader with a hole, and a new disk | 9 of 20 failed before this change | The story also dropped the seal that seats the new disk. It now drops only a handover |
| A node that loses a tenth of its packets gives up its leads in 2 s | None of 80 failed | It took 2.1 s, of which 1.7 to find it slow. Not fixed |

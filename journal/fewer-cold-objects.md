# Fewer cold objects for a batch

**Problem.** In `share` the protocol loop was about 70% busy, against a required 40, and a message cost 88 µs, against about 60.
The loop now costs about 15% less than on 1e013a32, and a message about 4% less. **Every required figure is still missed.**

## What changed

All of this is one commit, "Touch fewer cold objects for each batch". Its parts were **not timed one by one**. The shares are of the loop's samples in single profiles
of three nodes in one process, with 1,200 partitions and no Kafka port, on four crowded cores. The later profile also wrote no files. They show only where the time went.

| Change | What the profile counts | Before, % | After, % |
|---|---|--:|--:|
| A follower without consumers folds a busy partition every 125 ms (`Follower.deferFold`), so most appends load only the objects of replication | Followers' folds and their loading | 18 | About 16 |
| The replicas of 16 messages are looked up and loaded together (`Replicas.prefetch`) | Look-ups by partition | 3.4 | 1.6, and 2.0 for the new step |
| A leader does not flush after its own sync, or the slower member's Ack, if nothing can follow | All flushes | 28 | 26 |
| A batch reads the clocks twice, and not eight times | Reading the clock | 4.8 | Under 0.5 |
| Working sets are found again every 20 s, a few at a time, and not every 128 uses (`Prefetcher`) | Finding them | 1.7 | About 1 |

## Figures

[Six alternating runs](figures-of-earlier-releases.md#a-message-before-the-new-flow-control) of `share` on a 32-core AMD EPYC virtual machine, in µs for a message. The host's speed drifted by a quarter.
The load is the same build in all, so its cost measures that drift.

| Run, in order | Load | Protocol loops | Client loops, user | All | Protocol loops / load | All / load |
|---|--:|--:|--:|--:|--:|--:|
| 1e013a32, with 2.8 cores stolen | 61.7 | 33.7 | 16.3 | 107.3 | 0.55 | 1.74 |
| 3256b35a | 55.5 | 25.5 | 16.0 | 83.4 | 0.46 | 1.50 |
| 1e013a32 | 58.6 | 30.8 | 14.2 | 90.4 | 0.53 | 1.54 |
| 3256b35a | 59.1 | 27.1 | 17.9 | 88.6 | 0.46 | 1.50 |
| 1e013a32 | 55.4 | 29.9 | 13.7 | 87.3 | 0.54 | 1.58 |
| 3256b35a | 42.5 | 18.1 | 11.6 | 63.3 | 0.43 | 1.49 |

The client loops' user time has grown by about a sixth over four releases, which takes back much of the gain. That was not traced.

## Why 0.6.0 was dearer than 0.5.0

The same job on another such machine, in turns:

| | 0.5.0 (9478b0d3) | 0.6.0 (134e931f) |
|---|---|---|
| All, µs | 98.0 (the machine's first run), 71.7, 76.4 | 88.4, 86.4, 89.0 |
| The load, µs | 57.6, 46.9, 51.5 | 52.0, 53.8, 54.7 |
| Storage threads, µs | 14.4, 4.6, 5.0 | 7.8, 8.5, 8.1 |
| Allocated, KB | 5.3, 5.2, 5.2 | 5.9, 5.7, 5.8 |

Relative to the load, and without the first run, 0.6.0 cost about 9% more. Without the storage threads it is about 5%, so **the limit of 3% for transactions is not shown to hold**.

The storage threads' part has another likely cause, found by reading. Since f2fd1e56 a disk's size leaves out reserved blocks. On a test disk that made the store write at about 95 MB, and not 128.
Each checkpoint then flushed a buffer that had just been written, which gave a partition under 32 KB. So those records went to a [tail file](tail-files.md), and were read and written again.

A checkpoint now waits for such a buffer to be three quarters full, for up to half of its interval (`FileJournal.isCheckpointDue`). The storage threads then took 5.7, 5.8 and 4.8 µs, beside 5.4 and 4.8 in 1e013a32's quiet runs.
A restart may replay up to 64 MB more.

## Wrong guesses

The first two are single trials on crowded cores.

- **That the cost is for each turn of the loop.** Beats of 1 and 3 ms cost 26.5 and 27.5 µs, against 27.7 as it was.
- **That G1's write barriers matter.** The parallel collector cost 34.1 µs, against 33.9.
- **That the longer journal made the storage threads dearer.** It is still there, and they are as cheap as before.

## Not built

| Idea | Why not |
|---|---|
| One vector of acknowledgements for each link | They take about 5% of the loop at both ends |
| One commit call for each leader | `share` has one commit for a hundred messages |
| Rarer rounds of the controller | All sliced work took 0.8 to 1.4% of three loops at 1,200 partitions. Larger realms were not profiled |
| Fewer copies of [large batches](big-batches.md), and less garbage | Untried |

The kernel's work for clients' sockets is 21 to 27 µs, so two thirds of the old cost also needs [fewer fetches](spacing-fetches.md).
At 160,000 a second the nodes fall seconds behind while they use 8 of 20 cores. They then write an estimated 670 MB a second to one shared disk, which is the suspect, but it was not traced.

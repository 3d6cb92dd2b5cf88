# A plan that measures

## The problem

The plan took every node to copy 200 MB/s. A model tester was promised 3 s for a move that took 115, and saw every check pass with writes at 120% of the link. The status's time left went from 1,089 s to 200 when 36 remained.

## The design as built

| What | How it is found | Why so |
|---|---|---|
| Live writes and reads | Sources watch their counters during the trial (`LoadTrial`) | It counts only the selected partitions, and costs nothing at other times |
| The peak | Chunks have sizes and times, which give the bytes of each minute of the last day (`WritesByMinute`) | A meter would forget at a restart, and could not tell one wave from another. A past bulk load counts as a peak, so a peak only warns |
| The link, each way | Each node keeps twelve fetches of filler under way. They grow by 60% in each round trip while prompt, and shrink while 25 ms or a third of a round trip late (`LinkTrial`) | The copy's own pacer takes tens of seconds to find the rate. This takes 18 round trips, and keeps a short queue |
| The target's network and cores | The same inside its cluster | |
| Its disks | One write and sync at a time for a second, each sized to take 25 ms (`DiskTrial`) | The journal waits for one such write at most |
| Compression | Each source reads eight samples as a copy would | |

History crosses the link once and is then stored by every member, so the slower of the two gives the time (`CopyTime`). The status asks the same model which that is, and then uses the measured rate of that part alone.
Before, it divided all replicas' bytes by a rate that at first had only the leaders in it. With `--copy-first`, it also lost count of a partition until the target had its state, so the bytes left rose.

A move is blocked only if the link is distant, a queue formed only once the trial had grown, no loop was full, and the present writes exceed what it carried by a tenth. Everything else warns.

## Measured

Six nodes and the clients shared four cores of a busy machine, with the data in memory unless noted. Each row is one run.

| Limit | History | Plan, s | True, s | Constants |
|---|---|---|---|---|
| Disks of 20 MB/s | 400 MB | 27 | 39 | First guess |
| None | 1 GB | 8 | 16 | First guess: 200 MB/s |
| None | 800 MB | 24 | 17 | Trials at one time |
| None | 1.3 GB | 20 | 39 | A copy as twice the CPU of filler |
| Disks of 12 MB/s | 230 MB | 36 | 45 | The same |
| Disks of 45 MB/s | 900 MB | 37 | 34 | Final |
| Disks of 25 MB/s, with writes of 1.5 MB/s | 350 MB | 34 | 36 | Final |
| None | 600 MB | 10 | 12 | Final |
| None, on a real disk | 1.1 GB | 31 | 32 | Final |
| None | 1.6 GB | 22 | 28 | Final |
| 40 Mbit/s, 80 ms | 120 MB | 42 | 46 | First guess |
| 25 Mbit/s, 150 ms | 60 MB | 40 | 38 | Final |
| 60 Mbit/s, 30 ms | 170 MB | 40 | 34 | Final |
| 15 Mbit/s, 80 ms | 200 MB that compress to a fifth | 37 | 42 | Final |

Trials found 5.0 MB/s of a 40 Mbit/s link, and 11.5, 20.1, 25.0, 29.2 and 44.9 MB/s of disks rationed to 12, 20, 25, 30 and 45.
The worst write during a plan took 0.11 to 0.44 s, against 0.02 to 0.06 before it. That includes the command's own start on the same cores.

## What failed

- The first trial of the disk shrank its writes whenever one was slow. On full cores it ended at 64 kB a sync, and found 2 MB/s. Small writes now keep growing.
- Run beside the link's trial, it found 85 MB/s for memory. Trials now take turns.
- The time until writes have moved is still only a model. It said 3 s where full cores took 7 to 28.
- The status's time left leaves out the last flushes and checks. In mid-move it was mostly 2 to 7 s short, and on the slowest disks 20.

## Details that the manual leaves out

These are as of 0.11.0.

### The checks

With 1 MB of history or more it measures, for 4 s, or up to 12 s between regions. It watches the writes and reads, fills the link each way as far as a short queue, and for a second each tries the targets' disks and their own network.
The **peak** is the busiest minute of the last day's retained records. From these it gives the time, and names what limits the copy.  It does not try whether the targets' cores suffice for the load. `move start` measures only the link, if the clusters are 10 ms apart or more, and `move back` never.

| Check | Warns if | Blocks if |
|---|---|---|
| other work | | Another move, a hold or an upgrade is in the way |
| reachability | A node does not answer, or cannot reach another of either cluster | |
| versions | A cluster runs more than one build | |
| health | A partition is unavailable or degraded, or a gate is closed | |
| replication | The target has fewer zones than the source, and under three | The target has too few nodes for some partition's replicas |
| disk | A target node's share would not fit with a zone down | It would not fit at all, or a trial of the placement finds no room for some partition |
| link | The peak exceeds it: outwards the writes, or back the standbys and the reads. Clients are taken to stay by the source | It is distant, and the present writes exceed it by a tenth |
| disk speed | A target could not write its share of the peak, to journal and store, with a zone down | |
| heap | A cluster's nodes do not give their heaps | The target's heaps are too small |
| clients | A connected client of its topics has [a risk](../docs/clients.md#seeing-your-clients) | It [would harm one](../docs/clients.md#steps-that-are-refused), or the source has stranded clients |
| listeners | A target node lacks a [listener](../docs/security.md#listeners) of the source. It is shown only then | |
| users | A move back leaves a block behind | The source [blocks a user](../docs/security.md#the-lease) that the target does not. It is shown only then, and `retire` is refused too |

The trial includes [a margin for growth](../docs/operations.md#when-a-disk-fills-up), and assumes that records do not compress.
With `--accept disk`, a partition stays on the source until it fits.

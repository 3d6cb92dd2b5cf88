# What the bug fixes cost

[The fixes](README.md#bugs) since `dee16b6c` added a CRC on each member and each read, budgets in front of reads and writes, and proofs before
trims. This is their cost together. It was not split by fix.

The two builds took turns on an idle 32-core AMD EPYC virtual machine, trained, three runs each. The later one is `c5181c10`. Every run passed the bench's checks.

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=10
scripts/measure share --warm-up 25s
scripts/measure move --load depot --warm-up 20s
```

| What | `dee16b6c` | With the fixes |
|---|---|---|
| `share`: server CPU for a message, µs | 88, 72, 69 | 85, 79, 76 |
| Of that, the thread that replicates | 27, 22, 21 | 29, 26, 25 |
| `share`: heap allocated for a message, KB | 4.3, 4.2, 4.3 | 6.1, 6.0, 6.1 |
| `share`: acknowledgement p99, ms | 70, 27, 30 | 99, 75, 39 |
| `share`: worst wait, ms | 179, 160, 145 | 256, 187, 118 |
| `depot` move: released after, s | 12.4, 12.3, 12.2 | 12.6, 12.5, 12.7 |
| `depot` move: worst wait, ms | 144, 118, 104 | 124, 155, 125 |

A message costs about a tenth more CPU at the median, and 40% more garbage. The thread that replicates sets a node's highest rate, and takes
about a fifth more, so that rate has probably fallen as much. It was not measured. The p99 was worse in each pair of runs. A move is much the same.

## Measured again

Two more sets ran on machines of that kind, with the same commands, and with the later build's bench as the load for both. Every run passed the bench's checks,
with no client error. The first set's later build is `737d1f63`.

| What | `dee16b6c` | With the fixes |
|---|---|---|
| `share`: server CPU for a message, µs | 104, 74, 73 | 82, 81, 74 |
| Of that, the thread that replicates | 32, 22, 23 | 27, 27, 23 |
| `share`: heap allocated for a message, KB | 4.5, 4.2, 4.3 | 6.3, 6.2, 6.9 |
| `share`: acknowledgement p99, ms | 46, 54, 25 | 29, 46, 440 |
| Cores that the host took meanwhile | 0, 0, 0 | 0, 0, 6.1 |
| `depot` move: released after, s | 12.6, 12.3, 12.4 | 12.6, 16.9, 19.9 |
| `depot` move: worst wait, ms | 255, 171, 154 | 122, 2,478, 2,400 |
| Cores that the host took meanwhile | 0.5, 0.3, 1.2 | 0.1, 8.3, 12.4 |

Three of its jobs lost many cores, and the load itself then sent up to 1.3 s late. So a second set was run, which is in [the manual](figures-of-earlier-releases.md#feature-level-5).

Over these two sets the median CPU of `share` is 79 µs without the fixes and 81 with them, and over all three 74 and 80. One build's runs differ by more than that.
The worse p99 did not repeat. The garbage did, in every run. The later build's four slower moves are also those that lost most cores, so these runs cannot
tell the build's part in that from the host's. Its two others waited less than any of `dee16b6c`'s in these sets.

## Catching up

One `segments` node with a heap of 1 GiB served a cached backlog of 480 MB, in batches of 100 kB on eight partitions, to raw clients with Java's
fetch sizes. Node and clients shared three cores of a busy machine, and the builds took turns for runs of 5 s. The later one is `f5189d2f`.

| MB a second | `dee16b6c` | With the fixes |
|---|---|---|
| One consumer | 1,561, 1,636, 1,587 | 1,002, 970, 983 |
| 16 consumers | 2,519, 1,805, 1,761 | 1,432, 1,382, 1,801 |

So one consumer catches up at about three fifths of its earlier rate. That was not split between the checksums and the budgets.

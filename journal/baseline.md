# The baseline

Commit `ef1cb7f` is the first that did the whole job. Later versions are measured against it.

These are runs of `depot` on a 32-core AMD EPYC virtual machine, by the method in [the performance page](../docs/performance.md).
The first two columns alternated, with 12 s of warm-up. No run had a violation, a client error or a rebalance.

| | `ef1cb7f` | `921f538` | `1e48983`, not alternated |
|---|---|---|---|
| Move: worst wait p99, ms | 1,120, 409, 427 | 417, 280, 211 | 720, 966 |
| Move: worst wait max, ms | 1,320, 869, 483 | 606, 326, 308 | 967, 1,018 |
| Move: commit p99, ms | 349, 172, 155 | 163, 144, 81 | 217, 93 |
| Move: until released, s | 16, 15, 14 | 14, 14, 14 | 13, 12 |
| Control: worst wait p99, ms | 205, 347, 72 | 98, 73, 84 | 100, 60 |
| Control: worst wait max, ms | 220, 372, 104 | 114, 104, 90 | 105, 75 |
| Control: acknowledgement p50, ms | 7.6, 7.3, 7.0 | 9.6, 9.7, 9.6 | 9.8, 10 |
| Control: acknowledgement p99, ms | 57, 36, 23 | 27, 25, 28 | 28, 18 |
| Control: CPU of all nodes in 21 s, s | 131, 119, 122 | 89, 86, 83 | 92, 77 |

The host was busiest during the baseline's first run. Between the first two commits, busy loops began to
[turn at a beat](busy-loops-and-cold-targets.md), which costs 2 ms at the median, and the mover began to yield.

The last column is two later runs on another machine of that kind. They alternated with Kafka and not with the baseline, so they compare
only roughly. That build is trained, its warm-up was 15 s, its bench has a smaller young generation, and its CPU is the mean cores times 21 s.
Its waits in a move are longer than those of `921f538`. Whether the product, the bench or the machine is the cause has not been traced. On one machine, the
same move took 634 ms at worst by default and 362 ms with the heap touched in advance, so fresh memory is a suspect.

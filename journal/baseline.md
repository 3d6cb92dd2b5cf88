# The baseline

Commit `ef1cb7f` is the first that did the whole job. Later versions are measured against it.

These are runs of `depot`, alternating between the two commits on one 32-core AMD EPYC virtual machine, by the method in
[the performance page](../docs/performance.md). No run had a violation, a client error or a rebalance.

| | `ef1cb7f` | `921f538` |
|---|---|---|
| Move: worst wait p99, ms | 1,120, 409, 427 | 417, 280, 211 |
| Move: worst wait max, ms | 1,320, 869, 483 | 606, 326, 308 |
| Move: commit p99, ms | 349, 172, 155 | 163, 144, 81 |
| Move: until released, s | 16, 15, 14 | 14, 14, 14 |
| Control: worst wait p99, ms | 205, 347, 72 | 98, 73, 84 |
| Control: worst wait max, ms | 220, 372, 104 | 114, 104, 90 |
| Control: acknowledgement p50, ms | 7.6, 7.3, 7.0 | 9.6, 9.7, 9.6 |
| Control: acknowledgement p99, ms | 57, 36, 23 | 27, 25, 28 |
| Control: CPU of all nodes in 21 s, s | 131, 119, 122 | 89, 86, 83 |

The host was busiest during the baseline's first run. Between the two commits, busy loops began to
[turn at a beat](busy-loops-and-cold-targets.md), which costs 2 ms at the median, and the mover began to yield.

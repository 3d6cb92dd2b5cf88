# The baseline

Commit `ef1cb7f` is the first that did the whole job. Later versions are measured against it.

These are three alternating runs of `depot` on a 32-core AMD EPYC virtual machine, by the method in [the performance page](../docs/performance.md).
Both had the bench of `3ef3edc`: the baseline ran with `TRAIN=no`, and a `BATON` launcher that passed `bench` to the later build and all else to
its own. So it is untrained, and its heap is not touched in advance. No run had a violation, a client error or a rebalance.

| | `ef1cb7f` | `3ef3edc` |
|---|---|---|
| Move: worst wait p99, ms | 194, 235, 361 | 1,799, 182, 443 |
| Move: worst wait max, ms | 226, 257, 419 | 1,832, 199, 494 |
| Move: send delay max, ms | 90, 109, 136 | 1,635, 93, 110 |
| Move: acknowledgement p99, ms | 71, 81, 124 | 1,427, 54, 90 |
| Move: commit p99, ms | 83, 115, 143 | 125, 29, 33 |
| Move: until released, s | 12.2, 12.3, 12.7 | 11.9, 11.9, 12.3 |
| Control: worst wait p99, ms | 100, 92, 116 | 46, 43, 51 |
| Control: worst wait max, ms | 113, 106, 127 | 53, 51, 56 |
| Control: acknowledgement p50, ms | 7.3, 8.2, 8.0 | 10, 10, 10 |
| Control: acknowledgement p99, ms | 27, 34, 37 | 18, 19, 19 |
| Control: CPU for a million messages, s | 303, 301, 309 | 194, 193, 199 |

A steady load now costs a third less CPU, and its worst wait has halved. The median is 2 ms longer, as busy loops
[turn at a beat](busy-loops-and-cold-targets.md).

**A move's worst wait has not improved.** The baseline's was shorter in two runs of three. We had expected training and a touched heap to show
here. Under its own bench the baseline had waited 1,320, 869 and 483 ms, so what fell was mostly [the bench's own stalls](waits-in-a-move.md), and
the later build's first run was one more, whose cause was found afterwards. With that cured, `7b7366d` waited 156, 118 and 118 ms, but the baseline was not run beside it.
The other jobs were not run on the baseline.

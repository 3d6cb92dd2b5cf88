# A retry storm in mid-move stalls writes for over 3 s

**Found by** the [runs on many machines](../northwind.md): 17 s, where release 0.1.0 had 4.6 s. **Still open.**

**What was tried.** Four nodes moved 1,200 partitions to six, on four cores with the quick compiler only. The load was
`counts` at 1,000 messages a second, with a storm of 2,000 producers. Each row is one run.

| Build | Cores busy with no event | Worst write, s |
|---|--:|--:|
| Release 0.1.0 | 56% | 10.3 |
| Before [crowded nodes stopped judging each other](crowded-nodes-judge-each-other.md) | 73% | 18.8 |
| After | 67% | 9.8 |
| With a first form of that fix | 38% | 4.0 |
| The same, with no bound on admitted work | 70% | 6.7 |

The same load cost between 38 and 73% of the cores as other work on the machine came and went, and the waits follow
that. So these runs neither prove that the gap to 0.1.0 is closed, nor say whether admission adds to it.

**What is known.** The cores were full in every storm, and no port's queue held more than 12 connections where that was
watched. With the usual compilers and no verdicts at all, two storms still took 22 and 27 s. The longest waits were
those of batches that are retried one at a time, each through loops that had about a seventh of a core.

**Since then** [reactions no longer feed each other](../overload.md), and such a move ends. A storm still costs over 3 s where it fills a node.

**Test.** None is marked as expected to fail. The simulator leaves out the Kafka port, where a storm's work is.
On real processes the outcome depends on the machine.
`scripts/measure stress` runs such a storm.

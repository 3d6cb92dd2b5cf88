# Nodes that were all short of CPU made a move worse

**Found by** the model that tried to reproduce the stalls of [the large runs](../northwind.md) on one machine.

**How it showed.** Four nodes moved 1,200 partitions to six, with the `counts` load at 1,000 messages a second, all on
four cores. With no event the cores were 56 to 83% busy, and no write waited 150 ms. The move filled them, and with the
usual flags half of that went to the JVMs' compilers. One run had five verdicts of slowness. In another, with a storm, nodes
closed their clients nine times. A target that was being profiled closed its port with no verdict, and so kept its leaders
while it turned their clients away, for a wait of 8.7 s.

**Causes.**

- A node was "far shorter of CPU" if its lag was twice a peer's at that instant. Among nodes that run by turns, one always is.
- A move's pace doubled every 3 s whatever the waits, which could only cut it to a tenth. So after 12 s even its floor
  was above the pace at which it had begun to hurt.

**Fix.** While most of a neighbourhood waits for CPU, only a node with almost none is accused, and none closes its
clients (`Crowding`). The pace rises only as fast as the move may go (`MovePace`).

| Worst write in each run, s, with the quick compiler only | Release 0.1.0 | Before | After |
|---|---|---|---|
| The move | 4.2 | 4.1, 3.5 | 2.0, 3.3 |
| Verdicts of slowness in it | | 5, 1 | 0, 0 |

Others' work shared the machine, so the waits say little. The verdicts are the firmer figure.

**Cost.** On a crowded host, a node with a bad disk or link is not relieved. A move that makes writes wait from its
start takes up to two minutes longer.

**Test.** `SlowNodeStoriesTest.norWhenNodesThatShareTheirCpuFallBehindByTurns` and
`MovePaceTest.theDefaultPaceHardlyRisesWhileWritesWait`, which failed before.

# An upgrade from 0.11.0 halted at its first node

**Found by** a script that schedules a message in each partition while the first of four nodes restarts.

**How it showed.** `renewing [1001]: 21 partitions, such as t-1, are copying or checking their history`, until the step's timeout.

**Cause.** The owner of a lent seat copies nothing before it has the seat back, so `renewing` [no longer waits for copies](../the-way-back.md).
But a step is judged by whichever node the command asks, and that one still ran 0.11.0. The simulator cannot show this, since all of its builds share one `Wave`.

**Fix.** While a wave is renewing and the cluster's builds differ in their feature level, the command also asks a node of the highest, at the admin address that it advertises.
No node is stopped in that step. If that node fails or is out of reach, the command says so, and goes on with the other answer.

**Test.** `UpgradeBetweenBuildsTest`, with scripted nodes. Four real nodes went from 0.11.0 to this build and back, with messages scheduled during restarts.

**Open.** Status calls such a partition degraded until the seat is back, though all of its history has three copies.
A loan records only the records' offset, so `Holes.precedeLeg` cannot tell a lane that began after it from one that an emptied disk has lost. It assumes the loss.

**The first fix was incomplete.** It compared only the upgraded cluster's nodes. A model tester showed that the command can fail over to a linked cluster that is still old, and then halted at the last node. All clusters' nodes now count.

# Look-ups by time killed every node

**Found by** the model tester of limits and guards.

**How it showed.** 30 consumers called `offsetsForTimes` for 600 partitions with batches of 930 kB. All nodes ran out
of heap.

**Cause.** Each partition began its search at once, and the batches that were found queued for the client loop.

**Fix.** A client loop runs 16 searches at a time, each on a loan from [one budget for
reads](backlog-readers-kill-cluster.md). They go in order and not by turns, so that requests end one after another
before all time out. Those of a client that has gone are dropped. Producers' searches for a first copy use the same
budget, ahead of consumers.

**Cost.** A small look-up waits behind large ones.
With 300 consumers, which ask for 167 GB of reads, no node died. But on four shared cores only 73 were answered before
their calls timed out.

**Test.** `ReadRoomTest.lookUpsByTimeTakeTurns`.

# Fetches with small limits read whole batches without bound

**Found by** the model tester of limits and guards.

**How it showed.** 20 Java consumers with `max.partition.fetch.bytes=65536` read batches of 930 kB, and all nodes ran
out of heap.

**Cause.** A read gives at least one batch, but was counted at its limit. One fetch read 128 batches and kept them all,
to return one.

**Fix.** The store itself keeps to the loan from [one budget for reads](backlog-readers-kill-cluster.md). A batch
that is not used is given back at once, and is not read again until its partition is first in line.

**Cost.** As there.

**Test.** `ReadRoomTest.consumersOfOneLargeBatchGetItInTurnWhateverLimitTheyGive`.

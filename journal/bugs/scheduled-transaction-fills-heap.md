# An open transaction's scheduled messages took seven times their counted memory

**Found by** a model tester (limits on small heaps).

**How it showed.** Three million messages, due in turn in a day and in a week, were accepted on heaps of 256 MiB. A move then killed its target's
nodes, and again after their restart.

**Cause.** A transaction lists its messages as runs of offsets. Only its last run could grow, so each change of lane made an object, and no budget
counted those.

**Fix.** Each lane's run grows. Runs that remain, as when two transactions schedule in turn, count 128 bytes each in `Schedule.indexBytes`, which the
node's budget and a move's plan read. Two builds may list the same messages in different runs, which changes nothing that a marker does.

**Cost.** Transactions that schedule single messages in turn reach the limit up to 17 times sooner, until they end.

**Test.** `TransactionFoldTest.scheduledMessagesThatAlternateBetweenLanesTakeOneRunInEach`, and the next.

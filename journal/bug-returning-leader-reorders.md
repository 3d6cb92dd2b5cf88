# Plain batches change places when a new leader stalls and its predecessor leads again

**Found by** a model tester of the fix for [a stalled new leader](bug-stalled-new-leader-reorders.md). It is open.

**How it showed.** `undrain` gave node B its leaders back from A. B stalled for 1.8 s, and A won the election. All 11 such partitions
were reordered, and none of the 14 that a third node took. Java 2.8 without idempotence had 2 and 6 messages out of order.

**Cause,** by reading. B does not await a predecessor that leads again, as the two would wait for each other. So it forwards the later
batch at once, past one that A must take back from B, or holds until B confirms.

**A fix to try.** B awaits A all the same. A does not hold for B the batches of a connection that has written the partition all along,
and confirms behind them.

**Test.** `UnreadWritesTest.itDoesSoIfThatPredecessorLeadsAgain`, expected to fail.

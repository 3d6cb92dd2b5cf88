# A kafkajs member that resumed minutes after a move skipped all that had come in its pause

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md).

**Found by** a model tester, on real processes.

**How it showed.** Paused members had no commit. Their topic moved, and they resumed 130 s later. They skipped 72 of 72 records, and none if they resumed after 20 s.

**Cause.** A rejoin [counted as forced](paused-member-skips.md) only for 2 minutes after the change. But a paused member meets the change when it next fetches.
Its rejoin was then a real rebalance, whose generation started at the end.

**Fix.** The node that refuses such a fetch or heartbeat now always tells the others, and the 2 minutes run from that too. None of the 72 was then skipped.

**Cost.** Such a refusal takes 200 ms longer, and holds back namesakes' records for 1 s, however old the change is.

**Test.** `RejoinTest.itIsSoHoweverLongAfterTheMoveItResumes`.

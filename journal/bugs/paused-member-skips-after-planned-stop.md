# A paused member skipped records if one node was removed and another drained within a minute

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md).

**Found by** a model tester, on real processes.

**How it showed.** Paused kafkajs members had no commit. One node was decommissioned, and then their coordinator was drained. They skipped 8 of 192 records,
on a partition that the removed node had led.

**Cause.** [A member is given its start](paused-member-skips.md) only if no former leader has failed, as a failure loses the places of those that were reading. Any former leader
that did not answer was taken for failed.

**Fix.** One that a handoff relieved has not failed, whatever became of it afterwards. Only an election counts. None of the 192 was then skipped.

**Cost.** A group that never commits reads its generation again if a leader dies between its handoff and that group's first fetch at the next, or if a node hears
of an election only with the handoff that followed it.

**Test.** `RejoinTest.itIsSoAfterTheLastLeaderHasStoppedOnlyIfThatHandedOver`.

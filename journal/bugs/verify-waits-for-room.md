# `verify` waited for good on a damaged pack

**Found by** a model tester, by reading. A story then showed it.

**Cause.** An inspection waited until every pack with a damaged directory had been rewritten. A rewrite needs twice the
pack's size free, so on a nearly full disk it never came.

**Fix.** The store says when a repair lacks room, and the inspection then calls that node's replicas damaged, with the
reason. The pack is rewritten once there is room. A release still waits for it. It costs nothing.

**Test.** `DamageStoriesTest.anInspectionReportsADamagedPackThatThereIsNoRoomToRewrite`.

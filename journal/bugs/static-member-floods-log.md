# A static member with no rebalance timeout flooded the log

**Found by** a model tester (limits and guards).

**How it showed.** With no client connected, the coordinator logged 40 MB a second.

**Cause.** While only static members are left and none has joined again, Kafka's join timer logs an error and sets
itself again, after the members' own timeout: here zero.

**Fix.** In that state `KafkaShard.runTask` sets the timer again itself, after at least a second, and logs nothing. That
covers members that are stored already. A negative delay counts as zero.

**Cost.** None.

**Test.** `CostlyRequestTest.aStaticMemberWithNoRebalanceTimeoutIsWaitedForQuietly`.

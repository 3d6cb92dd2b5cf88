# A join that had waited at a paused node gave librdkafka an error

**Found by** a model tester that checked a record of clients' requests against the promises. It showed once, and the cause is by reading.

**How it showed.** A librdkafka member's application got `REBALANCE_IN_PROGRESS`.

**Cause.** Of two joins by one member, the earlier to arrive got that code, which librdkafka reports. It may be the living one.

**Fix.** It gets `COORDINATOR_LOAD_IN_PROGRESS`, which every client repeats by itself. The repeat takes the late join's place again.

**Cost.** None.

**Test.** `MembershipTest.aJoinThatItsMemberRepeatsIsStillAnswered`.

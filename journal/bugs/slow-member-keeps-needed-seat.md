# A slow member stalled a topic with a raised `min.insync.replicas` for as long as it was slow

**Found by** a model's runs with a slow member, in which writes stalled for 4.8 s. A story then showed the cause.

**How it showed.** With six nodes, three replicas and `min.insync.replicas=3`, one member's syncs took 0.4 s, and it kept its seat. At 1.5 s, writes
were refused with `NOT_ENOUGH_REPLICAS_AFTER_APPEND`.

**Cause.** A slow node gives up its leaders and keeps its seats, as a quorum goes on without it. Such a topic does not.

**Fix.** `TemporaryMembers` gives such a seat to another node, as it already did for a drained member. With no other node, the slow member stays.

**Cost.** A verdict on a node now copies the history of those partitions, and can put two replicas in one zone until the balancer mends that.
Until the verdict and the handoff, writes still wait for the slow member.

**Test.** `MinInSyncStoriesTest.aSlowMemberThatEveryWriteNeedsLosesItsSeat`: the seat has gone 3 s after the disk slowed. Its first form also asked that no write
fail meanwhile. At 1.5 s one still gets that retriable error, as a seal waits only 1 s for missing copies. The run on real nodes was not repeated.

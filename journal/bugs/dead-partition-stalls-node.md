# A partition without a quorum slowed its node's healthy partitions

**Found by** the model tester of the Kafka port.

**How it showed.** While producers retried a partition that had lost its quorum, writes to a healthy partition of the same
node took 350 to 500 ms, in place of 4.

**Cause.** Each retry was held for 2 s, in case a leader came, and counted all that time against the port's bound on
unanswered writes.

**Fix.** Once a write has waited in vain, that partition's next writes are refused at once (`DeadPartitions`), until it has
a new route, takes a request, or is left alone for 4 s. Not counting held writes, as suggested, would have removed their
only bound. Held writes are now also bounded in bytes, as any number of nodes can forward theirs to one.

**Cost.** The node's other writes are still slow for the first 2 s of the outage.

**Tests.** `CallsTest.writesToAPartitionThatHasHadNoLeaderForLongAreRefusedAtOnceUntilItHasANewRoute` and
`writesAreHeldOnlyUpToAnEighthOfTheHeap`.

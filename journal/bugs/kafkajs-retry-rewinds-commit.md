# A kafkajs retry rewound a committed offset

**Changed since.** A lower commit is now [held, and stored unless a higher one follows](../seeks-and-repeats.md). What follows is how it stood before.

**Found by** a model tester (the changes to consumers).

**How it showed.** Members committed rising offsets, and did not await each answer. After a node had been paused for 3 s, their stored
offsets fell within a generation: 12 and 13 times in two runs of six groups. The last release refused those commits.

**Cause.** [The fix for seeks](seek-back-refused.md) took kafkajs for a library that repeats no old commit. But each call of
`commitOffsets` has its own retries, with random pauses, so failed commits come again in any order and after newer ones.

**Fix.** kafkajs is under the guard again. Sarama builds each commit from its latest offsets under the connection's lock, and kafka-go
commits from one loop, so they stay exempt.

**What was rejected.** Guarding kafkajs only after a failed commit: the coordinator does not hear of one that failed at another node.

**Across a rejoin.** The same tester then saw offsets fall with the first commit of the next generation, as each retry takes the current one. A rejoin that
a change forces now [keeps the generation](move-skips-uncommitted-partitions.md), and so the guard, and no offset fell in one run. A true rebalance still ends it.

**Cost.** As in the last release, its `seek` back is refused for 10 s after a change.

**Test.** `CommitOrderTest`. On real processes no offset fell in two runs.

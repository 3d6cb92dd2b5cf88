# A new leader that stalled for 2 s reordered plain batches, with no error

**Found by** a model tester of producers.

**How it showed.** A move's target stalled for 2 s just after a handoff, and another member took over. Java 4.4 without idempotence had 7 messages
out of order, and Java 2.8 had one in another run.

**Cause.** The producer had batches at the source, and turned to the stalled node. Only a leader [held a newcomer's first batch](W5-pause-reorders.md).
That node no longer led when it woke, so it forwarded the batch at once.

A second cause showed when the source paused too. A node that wakes hears its peers before they hear it. Such a link was given only the 500 ms of a
closed one, which its own stall had partly used up.

**Fix.** For 10 s after it gained a partition, a node holds first batches for its predecessors, whether or not it still leads. So does any other
member, as it may have missed its own turn. It confirms to a later leader only once it has passed those on. A node that is heard is awaited for as long
as a silent one. A script that forces both pauses had reordered 6 of 8 partitions, and now none.

A predecessor that leads again [needed one more rule](returning-leader-reorders.md).

**Cost.** A node that is cut off in one direction, or stands aside, can now hold such producers for 10 s, as a silent one does.

**Test.** `UnreadWritesTest.aNodeThatHasLedOnlyBrieflyAwaitsItsPredecessorAndIsAwaitedInTurn` and
`PlainBatchesTest.andWhileItIsHeardButDoesNotHearThisNode`.

# Plain batches changed places when a new leader stalled and its predecessor led again

**Found by** a model tester of the fix for [a stalled new leader](stalled-new-leader-reorders.md).

**How it showed.** `undrain` gave node B its leaders back from A. B stalled for 1.8 s, and A won the election. All 11 such partitions
were reordered, and none of the 14 that a third node took. Java 2.8 without idempotence had 2 and 6 messages out of order.

**Causes.** A node could only wait for all that another held, or for none of it. Two nodes that took turns to lead would have waited for each other,
so B did not wait. And old Metadata sent a producer from the present leader back to B. B gave that on waking. A gave it too, when its answer had
waited behind that to a batch which B was sitting on.

**Fix.** A producer follows leaders in the order of their epochs, so that is the order of its batches. Each held batch has the epoch that brought it
to its node, the question to a former leader carries it, and the answer waits for the batches of earlier epochs (`HeldBatches`). No waits can form a
circle. That replaces the exception for a returning leader, and mends three more things:

- A connection was held only once in 10 s, though its partition left and came back.
- A node waited for what a client had held in any partition, and for 2 s at most.
- A node that led again, or was about to, did not wait for what it held.

Metadata for a possible plain producer is now made only when it can be written. For 10 s after it has gained a partition, a node names itself in it
only once a quorum has answered in the last 250 ms (`NewLeads`). A deposed node has its successor's route by then. And a node that wakes without
links keeps a connection with unread requests for 1 s, as it keeps known producers.

**Rejected.** Not holding a connection that has written to A all along. A producer that went to B and came back uses that same connection.

**Result.** In the case above, no producer is sent to B any more. One that wrote to A, to the stalled B and to its successor was in order on all 26
partitions, where 9 of 24 had been reordered. Java 2.8 was in order in four runs of four.

**Cost.** A round trip to a quorum for such a Metadata request, or up to 2.1 s if there is no quorum. The question has a new field.

**What remains.** A Metadata answer that names B can be on its way while A takes over again. A batch that A reads in between counts as one of its
new epoch, and the next one, to B, passes it. Another producer that came back from B sends the same bytes at the same times, in the other order.

**Test.** `UnreadWritesTest`. What remains has `aBatchThatWasSentBeforeItsProducerHeardOfTheLeaderInBetweenIsAwaited`, expected to fail.

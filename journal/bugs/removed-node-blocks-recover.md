# A decommissioned node that still ran held up recover, abandon and moves

**Found by** the model tester who read the changes to moves and `decommission`.

**How it showed.** The manual lets a removed node run on as a signpost. With one such node, `recover --accept-loss` never
ended, and `abandon` said that the node "may hold the best copies: start them". With two of a target's five, a move waited
because "over a third" were down. Each went on once the nodes were stopped.

**Cause.** The directory lists a removed node while it is up, for its clients' sake. These commands waited for every listed
node to take part. The simulator destroys a removed node at once, so it never saw one.

**Fix.** They, and a move's plan, count `NodeDirectory.keepersOf`, which leaves removed nodes out. A removed or retired
node refuses to run `recover` or `abandon` itself, as its catalog is old.

**Cost.** None.

**Test.** `RemovedNodeStoriesTest`.

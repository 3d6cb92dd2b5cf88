# A leader that was replaced in a stall made plain producers repeat batches

**Found by** a model's fix for [a stalled node](stalled-node-reorders-plain-batches.md), which left this case.

**How it showed.** A leader stalled for over 3 s, and another node got its seat. It then said "unknown" for the batches that it had appended. A
producer without idempotence sent them again, behind later ones. With each of five nodes stopped for 6.5 s in turn, two Java 2.8 producers had 47 retries
and 45 messages out of order. With the fix, none was out of order. That is one run each.

**Cause.** A deposed leader answers such batches when it folds their places in. But a replica that had lost its seat was dropped at once. If it got
a snapshot first, that no longer said which term had written those places, as a release forgot the terms of earlier legs.

**Fix.** A release keeps the terms of two former legs. A replica with such batches asks a present member for the facts, and is dropped only once
they are answered, or have had their usual time (`Replica.settleWrites`).

**Cost.** A few more bytes in each snapshot, and such a replica stays for a second or two. The terms are those that any unreleased leg has, so earlier
releases take them. A member of an earlier release still forgets them, and its snapshot gives "unknown".

**Test.** `BatchesInDoubtStoriesTest.andThroughOneInWhichItIsReplaced` and `aReplacedLeaderAcknowledgesAPlainBatchThatItsSuccessorHasCommitted`.

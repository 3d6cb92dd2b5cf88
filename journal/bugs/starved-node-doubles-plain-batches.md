# An overloaded move stored plain batches twice

**Found by** a model's run of a planned move on crowded cores, which doubled 560 messages and was not traced. This is the cause that a rerun showed.

**How it showed.** Four Java producers without idempotence wrote through two moves, while one node of each cluster shared a core with 20 busy
processes. They had 80 disconnections, and 1,152 messages were doubled and 64 reordered.

**Cause.** Three shortcuts that save time at a starved node each threw away the answer to a batch that was being stored, so its producer sent it again.

| Shortcut | Fix |
|---|---|
| The node hung up on all its clients | It keeps the producers that are not both idempotent and known to survive a close. They are sent on as in a move |
| Its peers deposed it, and it answered "unknown" for all that it had appended | It waits until its own replica folds in those places, and acknowledges what is there (`UnsettledWrites`). That holds for any deposed leader |
| Other nodes gave up the calls that they had forwarded to it | They wait for the answers to batches without sequence numbers |

**Cost.** Those producers wait for the starved node, where they used to leave it in about 2 s. A deposed leader that hears nothing says "unknown"
1 to 2 s later than before, or after 20 s while it is starved.

**What remained.** A node that got so little CPU that its links timed out [still lost answers](stalled-node-reorders-plain-batches.md).
One rerun of the case above, in which that happened, doubled nothing and reordered 36 of 1.5 million messages, with 36 retriable errors.

**Test.** `ConnectionTest.butItAnswersAProducerThatWouldStoreItsBatchesAgain`,
`BatchesInDoubtStoriesTest.aDeposedLeaderAcknowledgesAPlainBatchThatItsSuccessorHasCommitted` and
`CallsTest.callsToAStarvedLeaderFollowThePartitionThoughItsLinkStaysUp`.

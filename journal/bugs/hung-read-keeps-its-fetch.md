# A hung read keeps its fetch after the lead has gone

**Found by** a model tester of reads.

**How it showed.** A leader's disk reads hung under a librdkafka consumer of old records. It waited 61 s, though the partition had a new leader within 10 s, in 2 of 2 runs.

**Cause.** `LongPoll` did not answer while a read was in progress, and nothing ended that fetch when the lead went.

**Fix.** At first a poll waited only 1 s for a node that did not lead. That left every other reader waiting, so [one rule in the store](hung-read-stops-searches-and-copies.md) replaced it.
But that takes 4 s, and up to 2 minutes on a disk that has been slow, and two tests of the 1 s had been deleted. So both rules now hold.

**Test.** `HungReadStoriesTest.itsNodeGivesUpItsLeadsAndAnotherHolderServesTheRead`, `FetchTest.aFetchWhoseReadHangsIsRefusedOnceTheLeadHasGone` and `RejoinTest.aForwardedFetchWhoseReadHangsIsServedByTheLeader`.

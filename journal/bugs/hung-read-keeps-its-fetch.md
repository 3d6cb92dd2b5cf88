# A hung read keeps its fetch after the lead has gone

**Open. Found by** a model tester of reads.

**How it showed.** A leader's disk reads hung under a librdkafka consumer of old records. It waited 61 s, though the partition had a new leader within 10 s, in 2 of 2 runs.

**Cause.** By reading: `LongPoll` does not answer while a read is in progress, and nothing ends that fetch when the lead goes.

**Fix left to try.** When the route changes or the node is slow, answer a poll that is past its wait with `NOT_LEADER_OR_FOLLOWER` for the partitions that are still being read, or close its connection.

**Test.** `FetchTest.aFetchWhoseReadHangsIsRefusedOnceTheLeadHasGone` shows it.

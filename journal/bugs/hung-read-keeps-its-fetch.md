# A hung read keeps its fetch after the lead has gone

**Found by** a model tester of reads.

**How it showed.** A leader's disk reads hung under a librdkafka consumer of old records. It waited 61 s, though the partition had a new leader within 10 s, in 2 of 2 runs.

**Cause.** `LongPoll` did not answer while a read was in progress, and nothing ended that fetch when the lead went.

**Fix.** A poll waits for its node's store for only 1 s if that node does not lead the partition. The consumer is then sent to the leader. Until the read ends, the replica
is not read again by that client loop (`Tail.abandonedReads`).

A refusal alone was suggested. It would make kafkajs rejoin, and a stranded consumer come back, so their records are read at the leader.

**Cost.** A follower whose read takes over 1 s sends its zone's consumers to the leader. An abandoned read keeps its memory until it ends.

**Tests.** `FetchTest.aFetchWhoseReadHangsIsRefusedOnceTheLeadHasGone` and `RejoinTest.aForwardedFetchWhoseReadHangsIsServedByTheLeader`.

# A leader's crash deadlocked librdkafka consumers

**Found by** the client test in CI, in one run of three on the same commit.

**How it showed.** After an upgrade and a kill, one librdkafka 2.14 consumer never got its last 44 records. With 24 such clients and the library's
debug log, it showed in the first run: the consumer's main thread stood still for good.

**Cause.** A change of members raises a partition's epoch while its leader stays. Baton did not refuse fetches with the older epoch, so librdkafka
first heard of the new one from the refresh that the leader's crash provoked. It then queued an OffsetForLeaderEpoch for the dead node, which left
Metadata 250 ms later. By the library's source, the handler of that failed request holds the partition's lock and wants the client's, while the
broker's thread, which is shutting down, takes them in the other order. No stack was taken.

**Fix.** A fetch of librdkafka with an older epoch is refused once, with a hint, at the leader or at the follower of its zone. So it validates while
the leader lives. Only a crash during that validation is left.

**Cost.** The partition pauses for `fetch.error.backoff.ms`, 500 ms by default, at each such change.

**Test.** `LeaderEpochsTest.librdkafkaIsToldOnceOfEachNewEpochOfItsLeader`. In runs of an upgrade and two kills under 48 consumers,
43, 47 and 57 validations were failed by their broker's removal before the fix, and two consumers hung. After it there were none, in three runs.

**Not built.** Hiding the epoch of a dead leader: a node that has not yet noticed the death would show it again, and that would make even an
up-to-date consumer validate. Listing the dead node for longer: the queued request would then wait for its timeout of 60 s.

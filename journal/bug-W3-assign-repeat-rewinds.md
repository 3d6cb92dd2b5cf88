# A librdkafka `assign` consumer rewound its own offset after a failover

**Found by** reading the list of promises against the manual, and then shown on real processes.

**How it showed.** Nine consumers on librdkafka 1.9 committed rising offsets asynchronously, while each of three nodes was paused and killed.
A reader saw a stored offset fall 3 times, by 8 to 11.

**Cause.** librdkafka repeats a failed commit after newer ones. [The guard against that](late-commits.md) spared commits without a leader epoch,
as an admin's reset has none either.

**Fix.** A reset is its connection's first commit after the failure, and a harmful repeat follows a newer commit. So the first one still applies,
and starts the guard for that connection. No offset fell in the same run.

**What failed.** Guarding the offset against all connections refused the reset of a second admin client.

**What remains.** A repeat that comes first can be lower than a commit that the old coordinator had stored. The consumer's next commit mends that.
No fix is possible that keeps resets. Before 2.1, librdkafka's consumer and admin client send the same bytes, each as a new connection's first commit: no member, no epoch, and a
lower offset. An application that seeks back and commits sends them too. Refusing it would fail those, and librdkafka does not repeat a reset. Kafka stores it as well.
`LateRequestTest.norDoesOneThatComesFirst` is expected to fail.

**Cost.** An admin client other than Java's that resets one offset twice within 10 s, the second time lower, gets `INVALID_COMMIT_OFFSET_SIZE` if a
change of coordinator or a failed commit came just before.

**Tests.** `LateRequestTest.aRepeatedCommitOfANonMemberWithNoLeaderEpochDoesNotRewind`, which was expected to fail, and the two after it.

# A librdkafka `assign` consumer rewound its own offset after a failover

**Found by** reading the list of promises against the manual, and then shown on real processes.

**How it showed.** Nine consumers on librdkafka 1.9 committed rising offsets asynchronously, while each of three nodes was paused and killed.
A reader saw a stored offset fall 3 times, by 8 to 11.

**Cause.** librdkafka repeats a failed commit after newer ones. [The guard against that](../late-commits.md) spared commits without a leader epoch,
as an admin's reset has none either.

**Fix.** A reset is its connection's first commit after the failure, and a harmful repeat follows a newer commit. So the first one still applies,
and starts the guard for that connection. No offset fell in the same run.

**What failed.** Guarding the offset against all connections refused the reset of a second admin client.

**A repeat that comes first** can be lower than a commit that the old coordinator had stored. With that node's last answers lost, and loss on the way to the next, a reader saw 4 such falls in two
failovers. librdkafka numbers the requests to its coordinator across connections, so a correlation id above 1 in ApiVersions shows a client that has reconnected. Before 2.0 that
can only be a consumer, and its first commit is now guarded too, as a position with a leader epoch is. No offset then fell.

**What remains.** From 2.0, a kept admin client that has reconnected sends the same bytes as a consumer whose commits have no epoch: no member, and a lower offset.
Refusing that would fail a reset, which librdkafka does not repeat, for a fall that the consumer's next commit mends. Kafka stores it as well.
`LateRequestTest.norDoesOneThatComesFirst` is expected to fail.

**Cost.** An admin client other than Java's that resets one offset twice within 10 s, the second time lower, gets `INVALID_COMMIT_OFFSET_SIZE` if a
change of coordinator or a failed commit came just before. So do a librdkafka 1 consumer's repeats, and its seek back if that is its first commit within 3 minutes of the change.

**Tests.** `LateRequestTest.aRepeatedCommitOfANonMemberWithNoLeaderEpochDoesNotRewind`, which was expected to fail, and those after it, and
`CommitOrderTest.onlyALibrdkafkaWithNoAdminResetsIsSaidToResume`.

# After a move, a librdkafka admin client's resets were applied and reported as failed

**Found by** a model tester whose part was the clients, on real processes.

**How it showed.** 40 of 40 calls of `alter_consumer_group_offsets` gave `NOT_COORDINATOR`, and each was applied. After `retire` they timed out.

**Cause.** A leaving node stored a non-member's commit and then refused it, to send an `assign` consumer on. librdkafka's admin client takes that
as final, and keeps its cached coordinator. One commit also kept its connection from being [turned away](../shedding-clients.md#librdkafkas-admin-client).

**Fix.** No commit of librdkafka is refused for that purpose. Its commits and deletions count as a lag monitor's calls, so the connection is closed
and turned away. The consumer looks its coordinator up after that too.

**What was rejected.** Telling the two apart. Both use `rd_kafka_OffsetCommitRequest`, and either may give a leader epoch or none.

**A second cause.** A client that also listed offsets then had one reset get `COORDINATOR_LOAD_IN_PROGRESS`. Its connection to the new coordinator
was older than its last forwarded reset, so it looked like one that a consumer had left behind. A consumer's connection to its coordinator carries
no look-up of offsets and no description of groups, so one that has is now [asked whether it still waits](long-lived-admin-refused.md). An
older connection that has shown nothing still gets that retriable error. `LateRequestTest` has both.

**Cost.** An `assign` consumer of librdkafka is forwarded until its node leads nothing, and then holds it for 6 s and the wait for its next commit.

**Test.** `KeptAdminClientsTest.librdkafkasResetsSucceedAndItIsThenTurnedAway`.

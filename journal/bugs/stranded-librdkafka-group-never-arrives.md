# A stranded librdkafka group never arrived

**Found by** a model tester of stranded clients.

**How it showed.** 130 s after the firewall had opened, five of eight groups were still stranded, and the move stayed paused.

**Cause.** FindCoordinator gave the stand-in's address under the coordinator's id. librdkafka points its connection for the group elsewhere only when that id changes, so no probe could succeed.

**Fix.** librdkafka is given a stand-in under the stand-in's own id, also for transactions, and where the coordinator lacks its listener. If that is the node
that it has used all along, it does not dial anew. So any of its connections for a group counts as one to a stand-in while the detour lasts.

**Cost.** A probe now reaches the firewall, so one that fails delays heartbeats.

**Test.** `DetoursTest.librdkafkaIsGivenACoordinatorsStandInUnderItsOwnId`.

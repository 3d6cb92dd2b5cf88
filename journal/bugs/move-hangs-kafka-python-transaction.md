# A planned move hung kafka-python's exactly-once producers

**Found by** a model tester of transactional clients.

**How it showed.** Three of three producers of kafka-python 2.3 stayed in `send_offsets_to_transaction` for good, with no exception.

**Cause.** Baton refused TxnOffsetCommit with `NOT_COORDINATOR`, to send the producer on. By a typo, the library raises `AttributeError` on its network thread at any error in that answer.

**Fix.** Its requests are forwarded, and its connection is kept, until the node is drained or asked to retire. Then, and at any other retriable error in that answer,
the connection is closed in place of the answer. The library looks its coordinator up, and sends the offsets there.
A connection that gives no name counts as kafka-python's if it has asked for no versions, and shows no sign of Sarama or kafkajs.

**Wrong guesses.** At first it was closed in the move itself, and then hung on the way back: the library also drops any request for a coordinator whose connection has ever been closed.
And its versions seemed to tell it from kafkajs, but with a `client_id` of its own only TxnOffsetCommit differs.

**Cost.** One more hop for each request until then.

**What remains.** That second flaw needs no help from Baton. When nodes restart, and its coordinator comes back to one, the producer hangs: six of eight did in a rolling upgrade.
By its source it does so on Kafka too, which was not tried. Only a false node id could hide that, so a drain or upgrade now names such a producer, and refuses. With its own `client_id` it is not named, can also pass for kafkajs, and holds each drain for 6 minutes.

**Tests.** `OffsetSendersTest.kafkaPythonIsForwardedUntilItsNodeIsToStop` and `kafkaPythonIsToldByACloseToSendItsOffsetsAgain`.
`ConnectionRisksTest.transactionalKafkaPythonIsAtRisk` has the refusal.

**Built, run and taken back.** Each lookup gave kafka-python a new, false coordinator id. After each of three nodes had been killed and restarted, four of four producers stood still, as they did without it.
That is one run each, and why was not traced.

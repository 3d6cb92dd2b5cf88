# A planned move hung kafka-python's exactly-once producers

**Found by** a model tester of transactional clients.

**How it showed.** Three of three producers of kafka-python 2.3 stayed in `send_offsets_to_transaction` for good, with no exception.

**Cause.** Baton refused TxnOffsetCommit with `NOT_COORDINATOR`, to send the producer on. By a typo, the library raises `AttributeError` on its network thread at any error in that answer.

**Fix.** Where that answer has a retriable error, whatever its cause, the connection is closed instead. The library then looks its coordinator up, and sends the offsets again.
A connection that gives no name counts as kafka-python's if it has asked for no versions, sends version 2, and shows no sign of Sarama.

**Rejected.** Forwarding the request, and closing the connection when it is quiet. By its source, the library would then dial the same node again.

**Cost.** A reconnection. It still hangs at a final error, such as a missing right, as it must on Kafka.

**Test.** `OffsetSendersTest.kafkaPythonIsToldByACloseToSendItsOffsetsAgain`.

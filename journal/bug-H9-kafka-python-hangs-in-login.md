# A kafka-python member can hang in its login

**Found by** the client test with logins on. This is open.

**Cause.** By its source, 2.3 reads the answer to SaslAuthenticate by a blocking call, while its other thread may poll the same socket and take
that answer. The first then waits out its request timeout. The broker has answered as it should.

**What is done.** A kafka-python connection that is silent for 3 s before its first request is closed, which wakes that thread.

**What remains.** It names itself only on its first connection. With a client id of its own, its others look like an idle connection of Sarama or
kafkajs, to which a close is an error. `LoginTest.freesOneThatHangsOnALaterConnectionToo` is expected to fail. This was read, and not shown again.

# A kafka-python member could hang in its login

**Found by** the client test with logins on.

**How it showed.** Twenty threads each started members with a client id of their own, one after another, with frequent heartbeats and thread
switches. Within a minute 19 were hung.

**Cause.** 2.3 reads the answer to SaslAuthenticate by a blocking call, while its other thread may poll the same socket and take
that answer. The first then waits out its request timeout. The broker has answered as it should.

**Fix.** A kafka-python connection that is silent for 3 s before its first request is closed, which wakes that thread. It names itself only on its
first connection, so the first fix missed the others. These ask for no versions, send SaslAuthenticate v0 and count their requests from one
(`SaslApi`). By their sources, kafkajs and Sarama count from zero. The same load then hung none, in 837 starts with PLAIN and 1,027 with SCRAM.

**Cost.** Sarama keeps its count across connections. With its default version, and after a connection that ended at its first request, 1.45 looks the same, and
is closed if it then stays idle for 3 s.

**What remains.** The race is the library's. A start that loses it waits 3 s, and about 1% of those starts threw from inside the library, most as if the
threads had each read a part of an answer. With TLS, a driver died of a segmentation fault in each of two runs of the client test: in libssl in a move, and in libc as it reconnected after a fault. No core was kept, but the race fits:
`KafkaClient.poll` runs the login's callback without its lock, and `_recv_bytes_blocking` takes none, so two threads can be inside one TLS connection.

**Test.** `LoginTest.freesOneThatHangsOnALaterConnectionToo`. It now logs in as the library does.

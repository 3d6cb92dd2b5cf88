# Other records under a used sequence were acknowledged and dropped

**Found by** the project's own list of limits, and shown by the model tester who checked a record against the promises.

**How it showed.** A raw client sent new records under a sequence of twelve batches ago, through a node with no replica, or
as a scheduled message. It got success with offset -1, and the records were not in the log.

**Cause.** The producer table presumes a retry of anything older than its row. Where the log's search could not confirm
that, the port believed every client but the libraries that it knew to reuse sequences.

**Fix.** The default is turned round (`OldRetries`). Without the search's proof a client gets error 7 if another node or a
later try can look, and -1, "perhaps stored", if nobody can. Codes 6 and 19 would say "not stored".

Java and librdkafka were at first still acknowledged, as they never give a stored batch's sequences to other records. So a client that only called
itself one of those was misled. Failing their batches would do harm: they would start a new epoch, and send their other unanswered batches again.
They now get code 46, which says just what the table knows: that the sequence is taken. Against a mock broker that gave it for every second batch,
Java 2.8 and 4.4 and librdkafka 1.9 and 2.14 each reported success with no offset, and went on in the same epoch. Sarama takes it for success
too, and does reuse sequences, so no other library gets it.

**Cost.** A true retry by another library fails if it is that old and scheduled, or lies behind 32 MiB of search.

**What remains.** That success has no offset, and rests on the library, as Baton has not compared the records. It is true for both, since a
producer's stored sequences have no gaps. Nothing more can be known in general: the first copy may have been trimmed, a scheduled record does not name
its producer, and a fingerprint for every batch would grow the table with the log. A retriable error would only fail a stored send at its timeout.

**Test.** `ProduceTest.acknowledgesNoRetryThatItCannotFind` and `dropsNoRecordsOfAClientThatOnlyCallsItselfJava`. What remains has
`aRetryThatTheLogCannotConfirmGetsItsOffset`, expected to fail.

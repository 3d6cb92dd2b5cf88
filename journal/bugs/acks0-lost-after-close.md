# A move dropped writes that ask for no acknowledgement

**Found by** the model tester of clients.

**How it showed.** Default kafka-go Writers and Sarama with `NoResponse` lost 41 messages in a move and a move back,
with no error.

**Cause.** They were sent on by a close. Neither reads from such a connection, so its next write succeeded in its own
kernel and met a reset. A failed batch closed the connection too.

**Fix.** `SheddingPolicy.mayClose` is the one test before any such close: a producer must be of a library that is known
to survive it. The library is now recognised at the first batch, and one that merely names itself is no longer trusted.
A socket that has carried `acks=0` lingers for no time, so every close that is left, the idle limit and the end of the
process included, is a reset, which fails the next write.

**Cost.** Sarama with `NoResponse` never follows, and holds a drain for 90 s. So can a named library that takes no
leader hints.

**What remains.** A write that crosses the stop of its node is lost. Nothing can be told to a client that reads nothing.

**Test.** `DismissalTest.neverClosesAProducerThatReadsNothing` and `aCloseFailsTheNextWriteOfAProducerThatReadsNothing`.

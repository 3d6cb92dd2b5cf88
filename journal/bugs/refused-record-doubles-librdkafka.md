# One refused record made idempotent librdkafka store others twice

**Found by** a model tester of clients. Kafka 4.4 did the same after a kill, and not after a pause.

**How it showed.** A leader was paused for 3 s while another node refused an oversized record. 36 acknowledged records of 54,326 were stored twice.

**Cause.** After a failed send librdkafka awaits its requests in flight, starts a new epoch, and renumbers all that it still has, also batches whose outcome
it never heard. Baton took an idempotent librdkafka for a client that loses only time by a retry. So it closed it at a node that was cut off or starved, left a
stalled node out of its Metadata, and gave its batches up after 2 s. The port judged that in several places, each in its own way.

**Fix.** `ClientProfile` now says whether a retry harms a producer, and whether an unknown outcome does. The second includes librdkafka, on any connection
that has carried a batch or a part of a transaction. Such a producer waits out a stall or cut of up to 10 s. Only then is it made to refresh.
A stalled node also stays listed to the other libraries but Java, except on a connection that has shown a consumer or an unharmed producer.

**Rejected.** Recognizing a new epoch's first batches by their records. Equal records may be new ones, and to drop those is worse.

**Cost.** A frozen, starved or cut-off leader costs an idempotent librdkafka producer up to 10 s more.

**What remains.** After a crash, or a stall of over 10 s, the library does the same, as on Kafka. By reading, Java can too, if a record is refused at a new leader
while the old one has yet to answer an earlier batch of that same partition. That was not tried.

**Tests.** `ConnectionTest.norAnIdempotentLibrdkafka`, `SilentNodeTest.librdkafkaIsFreedOnlyOnceTheNodeIsNotExpectedBack`,
and `SheddingTest.listsAStalledNodeToProducersThatItsLossWouldHarm` and `andOnOneThatHasOnlyCarriedATransactionsOffsets`.

**Built, run and taken back.** With a new epoch's first batch matched by count and fingerprint, three kills still doubled 5 of 66,071 records, in one run. The same rule [lost a record of Java](late-error-doubles-java.md).

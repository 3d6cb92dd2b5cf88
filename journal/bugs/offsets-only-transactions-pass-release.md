# A producer that committed only offsets in transactions passed the release

**Found by** a model tester of adoption.

**How it showed.** Its groups stayed on Kafka with no cause in `move status`, or moved between two transactions, which gave it a fatal error.

**Cause.** The plan looked only at topics' producers. The cut looked for an open transaction only after its election, so it failed anew each time, and
no cause lasted long enough to be shown.

**Fix.** The release refuses such a producer by name. If that is overridden, no election begins within 30 s of a transaction, and the status says why.

**Cost.** Those groups move 30 s after the producer stops.

**Test.** `GroupCutTest.aProducerBetweenTwoTransactionsKeepsThemThereAndIsTheNamedCause`, and `TransactionalWritersTest`. One run on Kafka 4.4 showed
the refusal, the cause and the offset kept.

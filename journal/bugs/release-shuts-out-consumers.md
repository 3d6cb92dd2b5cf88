# After the release, consumers that Kafka had admitted could never join

**Found by** a model tester of adoption.

**How it showed.** Kafka allowed sessions from 1 s to an hour. The plan passed, and after the release, consumers with 5 s and 32 minutes got `INVALID_SESSION_TIMEOUT`.

**Cause.** The plan checked single groups' configs, but not the brokers' bounds.

**Fix.** The plan, the cuts and the release refuse brokers that allow more than Baton in session timeouts, commits' metadata, transactions' timeouts or assignors (`ClientLimits`).
Once Kafka has Baton's bounds, a client that is outside them fails while everything can still go back.

**Cost.** Such a Kafka needs a rolling restart first, even if no client makes use of its bounds. Carrying them over would have added settings to Baton.

**Test.** `ObjectionsTest.brokersMayAdmitNoClientThatBatonWouldRefuse`.

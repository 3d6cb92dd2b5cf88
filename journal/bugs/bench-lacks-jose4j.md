# The bench could not log in by token

**Found by** a model tester of the operator's tools.

**How it showed.** `baton bench` with Kafka's standard OAUTHBEARER settings failed at its start.

**Cause.** The client's default validator of tokens needs jose4j, which `kafka-clients` does not declare. Only the server's tests had it.

**Fix.** The bench depends on it. That costs one more jar in `lib/`.

**Test.** `TokenLoginTest`.

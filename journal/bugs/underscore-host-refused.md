# A listener with client certificates refused names with an underscore

**Found by** a model tester (the operator's tools). No release had it.

**How it showed.** librdkafka dialled `kafka_prod`, and its handshake ended with `illegal_parameter`. So did one for a name with a final dot.

**Cause.** [Those listeners use the JDK's TLS](p521-client-certificate-refused.md), which checks the server name that a client sends. Baton has no use
for that name.

**Fix.** The launcher has the JDK ignore that extension.

**Test.** `ServerNameIT`.

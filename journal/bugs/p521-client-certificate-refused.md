# Valid P-521 and Ed25519 client certificates were refused

**Found by** a model tester (listeners and logins).

**How it showed.** Java and librdkafka could not connect with either, and the node logged that they had sent no certificate. Kafka 4.4 accepted them.

**Cause.** BoringSSL's request for a certificate lists neither algorithm, and Netty 4.2.21 has no setting for that list.

**Fix.** A listener that asks for certificates uses the JDK's TLS. The launcher turns off renegotiation by clients, which BoringSSL never allowed.

**Cost.** Its handshakes and records no longer run in native code. What that costs was not measured.

**Test.** `ClientCertificateTest.aClientMayHaveAnyKindOfKeyThatJavaSignsWith`.

**Afterwards.** A second tester logged in with RSA-PSS too, but not with Ed448, which was not traced. On a cold node with busy cores, a handshake took 28 ms of CPU, with no control.

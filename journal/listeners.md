# Listeners, and security that is turned on under load

A port had one protocol and a realm one secret, so TLS, logins and a new secret each took a stop of all nodes. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A node lacks a client's listener | Another stands in and forwards, as for a stranded client | Leaving it out of Metadata stops its partitions for that client |
| What makes two listeners the same | Name, protocol, the need for a certificate, and the client's mechanism | The name alone sends clients to a refused login, which they take as final |
| An open listener beside users | `anonymous` must be set | Either default is unsafe: one exposes data, and the other stops clients at the first user |
| Users by certificate or token | They need only ACLs | A catalog entry for each would break Kafka's tools for ACLs alone |
| TLS between nodes | Three rolling restarts, with no fallback | Falling back to plaintext saves one, but hides a wrong certificate until the last |
| A secret is withdrawn | Open links stay | Closing them makes every peer look down at once |
| A token expires | The next request closes the connection | Java renews only before a request, so closing idle connections would harm it |
| The issuer's keys cannot be had | A disconnect | A failed login is final for clients |
| The JWT library | Nimbus, for its key cache, rate limit and tolerance of outages | |

## Measured

One run of `scripts/security-test`, with up to six nodes and two benches of 500 messages a second on three cores of a busy machine, had no violation, client error or rebalance.
The worst wait was 1.99 s for the secure clients, and 6.20 s for the plaintext ones. That came at about the time when the first user was added and the second bench started. It was not traced.

With tokens of 8 s for 22 s, librdkafka 2.14.1 reported no error. 1.9.2 cannot renew, and was closed at each expiry. Both read every record once and in order.

A storm of 300 logins by TLS and SCRAM-SHA-256, four times against one fresh node on two cores, cost the node 2.70, 3.43, 3.83 and 2.83 ms of CPU a login with 0.6.0, and
5.07, 4.20, 3.50 and 1.67 ms with listeners. The host stole over half of the CPU, so this shows no difference either way. With 2,000 logins both builds then closed some
before they had logged in. Earlier, 0.6.0 had taken all 2,000 in 5.2 to 5.8 s, at 0.93 to 1.90 ms each.

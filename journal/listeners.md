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

## Details that the manual leaves out

These are as of 0.11.0.

### Corners

A client is told each node's address on the listener by which it came, which `baton clients` shows. If a node lacks that name, its protocol or the client's
mechanism, another forwards for it, and refuses DescribeLogDirs on that listener, as it cannot tell which node is meant. A move to such a node is [refused](../docs/clients.md#steps-that-are-refused), as is a drain or `retire` of the last nodes that have the listener.

To renew it, replace the files in any order. A running node takes them up once they pass those checks. Until then it
keeps the old ones, and logs why. A certificate that lacks only the admin host fails `--check`, and cannot replace one that has it, but a node starts with it.
When a certificate expires, the peer connections that began with it are dialled again. **A node that has not been renewed by then is cut off.**

- The mechanisms are `SCRAM-SHA-256` and `SCRAM-SHA-512`, with 4,096 to 16,384 iterations, and `PLAIN`, which is checked
  against the user's SCRAM credentials, whichever was set last. If two were set together, it must match each that the node offers, or both if it offers neither. Once the one set last is deleted,
  PLAIN works only if the other has the same password.
- The catalog holds only SCRAM's salted keys. There is no Kerberos or delegation token.

With `plain.users.file`, a listener checks PLAIN only against the `user_NAME="password"` options of a Kafka broker's JAAS entry. The file has that entry alone, in its section of a JAAS file,
or as the `sasl.jaas.config` line. Rights are given as for a certificate. Within about a second of a change to its copy, a node closes the connections whose password has gone.
A file that is missing, empty or malformed revokes nobody: the node keeps its users, and logs a warning.

To shut out one certificate, add it to a list in `client.crl.file` on every node. Within about a second, a node closes the connections of revoked or expired
certificates, and of authorities that have left `client.ca.file`. It does not check a list's signature or dates.
A revoked intermediate CA takes all below it along, if `client.ca.file` or the client's chain has its certificate.

A token is a JWT of up to about 32 KiB, signed with RSA or ECDSA, that has an `exp`. Its `sub` is the user, whose rights are given as for a certificate.
Java and recent librdkafka renew a login on the open connection. Any client that sends a request after its token has expired is closed.

A node keeps the issuer's keys for 5 minutes, or for 24 hours while the issuer is down, and asks again for an unknown key, at most twice in 10 s. If it cannot get
the key, it closes the connection, so that the client tries again. `baton node --check` fetches the keys. To shut out a token early, deny or block its user.

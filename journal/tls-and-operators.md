# TLS and operators

## Which TLS engine

Peer connections run on the protocol loop, so whatever TLS costs there delays every write. A move also makes every client shake hands with
nodes that have just started, whose JVMs are cold. We ran Netty's two providers against each other in one thread, with P-256 keys, mutual
TLS 1.3 and a node's JVM flags. The figures are that thread's CPU for both ends, as the range over three alternating runs on a busy machine.

| | The JDK's | BoringSSL |
|---|---|---|
| The first handshake | 162 to 167 ms | 84 to 95 ms |
| Each of the next 100 | 13.0 to 13.9 ms | 3.6 to 5.1 ms |
| A handshake when warm | 3.0 to 3.4 ms | 0.8 to 1.4 ms |
| A 700-byte message, among the first 10,000 | 19 to 22 µs | 10 to 11 µs |
| The same when warm | 3.6 to 4.2 µs | 2.7 to 3.1 µs |
| 64 KiB messages | 1.5 GB/s | 2.3 to 3.4 GB/s |

We chose BoringSSL, with no fallback. Commit e9d4e3d can run either. We expected the gap to show in steady traffic, but three real nodes
at 5,000 messages a second used 532 to 595 s of CPU for a million messages with the JDK's, 497 to 591 s with BoringSSL and
463 to 531 s with no TLS, which on that machine is mostly noise. The gain is in handshakes and in cold code, which is when a move hurts. Even so the first
handshake would stall the loop for 90 ms, so a node now shakes hands with itself in memory when it loads a certificate. That also checks
the certificate's names, for which the JDK has no public method.

Plaintext ports get no handler at all, so their path is unchanged.

## Reloading

A renewal writes two files, often in place. A file watcher fires in the middle of that, and misses the symlink swap that Kubernetes does.
We compare the files' text twice a second instead. A chain or a CA bundle that is cut between two blocks is valid PEM, so a change must be
seen twice, and must then pass the checks that a peer would make.

## Who is an operator

| Option | Why not |
|---|---|
| The realm's secret, as before | Every node has it, and it names nobody |
| Client certificates | Awkward from a browser or Prometheus, no help without TLS, and revocation needs lists |
| Tokens signed with the realm's secret | Nothing to distribute, but one cannot be revoked alone |
| Credentials in the catalog | `init`, and `status` in an outage, need them when there is no catalog |

We chose a file of hashes on each node. Its price is that it must be copied to all of them.

## The record

Putting the operator's name in each catalog change would be atomic, but some changes never touch the catalog, and each new one would have to
remember. So one gate commits the request, passes it on, and commits the outcome. Two things were wrong in the first draft. `retire --wait`
asks several times a second, and would have pushed everything else out, so repeats now merge. And it recorded whole bodies, which would
have put the first user's password in the catalog and the logs, so fields are now hidden unless they are listed as public.

## Details that the manual leaves out

These are as of 0.11.0.

### Viewers and the audit log

With `--viewer` the secret only reads. So does the realm's own secret on a node that has an `operators.file`, except that it may run a plain `init`. A viewer
may run `verify` and `move report`, at no more than their default read rate.

Every change through the admin API, every change of users or ACLs, and every deletion of a topic, is committed to the
catalog before it is tried, and `baton audit` lists them. `init`, `abandon`, `recover`, `user block` and `user unblock` go ahead even if there is no
catalog to record them. A node records up to 100 of those once there is one, unless it has restarted. An upgrade's single steps, requests with no valid secret, and other changes made with Kafka's
tools are not recorded.

An outcome is `done`, `denied`, `postponed` (the operator was told to ask again) or `unknown` (it may have taken
effect). Secrets are hidden.

The catalog keeps the latest 1,000 entries, of which 500 are reserved for operators. For a longer history, collect the nodes' logs.

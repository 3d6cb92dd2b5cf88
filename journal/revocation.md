# Authorizing requests, and making a revocation hold

## The problem

A right must end on both clusters at a time that an operator can name, also for connections that are open and
fetches that are waiting. Checks must cost little, and nobody who adds an API may be able to forget them.

## Where to check

| Option | Verdict |
|---|---|
| In each handler, as Kafka does | A new handler is open until someone remembers. Existence leaks through whichever error comes first |
| On the node that does the work, with the principal forwarded | Every peer message grows, and the entry node still has to filter Metadata |
| One wrapper around the table of APIs, on the node that the client reached | Chosen. Refused items are cut out before the handler runs |

Two things did not fit the wrapper. Produce is taken apart on a client loop before it is authorized, so its step
has one method for dropping topics. A KIP-848 regular expression is resolved by the coordinator, so group requests
carry the user's name.

## What is already running

Checking each fetch session's partitions again at each wake-up would put ACLs inside the fetch path. Closing all
of a user's connections at any change would hurt producers for an unrelated ACL. Instead a connection's cache of
decisions also records which rights it has used, and it is closed when one of those goes.

A fetch session may hold a topic id that does not exist yet. Baton's ids count upwards, so a consumer could have waited
for the next topic unchecked. The wrapper therefore answers for unknown ids itself.

## A node that does not hear

| Option | Verdict |
|---|---|
| Serve from the last copy for ever | No bound at all |
| A quorum read for each request | A round trip on every write, and an outage at each catalog failover |
| Acknowledge only once every node has confirmed | One dead node blocks every revocation |
| A lease, renewed by quorum reads | Chosen. The price is that a cluster cut off from the catalog stops after it |

On six local nodes in two clusters, the last request that a removed user got served was sent 1 to 7 ms after the
acknowledgement, in five runs. With a 5 s lease and the catalog's cluster frozen, the other served for 4.97 s.

## A cluster that is cut off

From feature level 5 a cluster [renews its own leases](bugs/cut-cluster-loses-lease.md), so it honoured a revoked right for as long as
the cut lasted. The only remedy was to stop its nodes. It cannot tell a cut with a revocation from a cut without one, so a fixed bound
stops every user's traffic. The news has to come by another way, and the operator is one. These were weighed by reasoning:

| Option | Verdict |
|---|---|
| Stop serving after a longer lease | The outage that level 5 removed, only later |
| Let the cut-off side take changes of users and ACLs, and merge them afterwards | Two orders of changes. A removal could land after the other side had made the user anew |
| Let such a change lapse when the cut ends | One that was made only on that side would be undone silently |
| Block a user by name in the cluster's control partition, until it is unblocked | Chosen (`UserBlocks`). It is not merged with anything, and the read that renews a lease in a cut is a read of that partition |

A block takes all of a user's rights, where the revocation may have taken one. It is not in the audit trail if the catalog is out of reach.
`RevocationIT` blocks one of two users with the catalog's cluster killed, and `LeaseStoriesTest` one whose node was down at the time.

## Kafka's SCRAM server

Kafka 4.4's `ScramSaslServer` demands the nonce exactly, and librdkafka 2.0 repeats its own half in front. So
Baton uses Kafka's parser and formulas under its own short state machine.

## Limits: the wrong guess

We took a request's size in bytes for its cost, and then a count of 500,000 fields. One client then ran against a real
node, beside ten well-behaved ones, on a heavily loaded machine:

| The one client | Others' worst wait, at first | After the change | The change |
|---|---|---|---|
| Metadata with as many names as fit | 2.9 s, and peers took the node for dead | 64 ms | A string weighs 11 fields, of 250,000 |
| Millions of empty compressed records | 2.8 s | 298 ms | A record weighs at least 128 bytes |

Records that expand to the limit still held their client loop for about 0.3 s there. Such requests
[now go to another thread](bugs/expanding-records-hold-loop.md).

A hundred clients that each asked for 32 MiB and read nothing were closed, and no other client failed. But others'
writes waited up to 1.5 s and their fetches 2.8 s, in one run with ten times more runnable threads than cores. A fetch
counted against the node only once its answer was written, and by then all had been built.

Reserving 8 MiB when a fetch starts was not built, as 32 idle long polls would fill the node. Records now count as they are
gathered, and a crowded node gives small answers instead of making fetches wait. With 100 clients that each asked four times for
8 MiB of 15 kB batches and read nothing, on one node and a loaded machine, in two alternating runs each:

| Answers count once | Another client's worst fetch | The node's peak resident memory |
|---|---|---|
| Written | 1,669 and 1,293 ms | 1.3 and 1.5 GB |
| Gathered | 41 and 45 ms | 354 and 351 MB |

Weighing every string as a name was wrong too. A commit has an empty string for each partition, so a consumer of more than
17,800 partitions lost its coordinator's connection at every commit, for ever. The bench found it: its lagging group, one member
on 24,000 partitions, failed `AcknowledgedIsRead`. The limit now depends on the API, and a test sends each of a consumer's
requests at the documented size.

## Details that the manual leaves out

These are as of 0.11.0.

### The lease and blocks

A refusal is logged, and is the same whether or not the name exists. Topic ids count upwards, though, so a user can
learn how many topics there are. A new ACL works at once on every node: one that cannot confirm the catalog closes the
connection in place of a refusal.

From then on, the node starts no request and sends no answer under the revoked right. It closes each connection that has
used the password or the right, and may close that user's others. A write that had already started may still be stored,
unacknowledged.

- It is stored, and binds every node that reaches the catalog.
- The cut-off cluster honours the old right until the cut ends, or until you block the user there.
- Repeat the change to learn that it binds everywhere. Until a new denial does, a listing of ACLs that has any denial times out too.

That needs only the cluster's own quorum. Every node of that cluster that is cut from the catalog then closes the user's connections
and refuses its logins, normally at once and at most one lease later. Other users are not affected. The block lasts until `baton user unblock`, and `baton user list` shows it when you ask that cluster.
A move and `retire` are refused while the source blocks a user that the target does not. From feature level 11 the catalog keeps a copy of each block as soon as it is within reach.
`recover` then keeps the block, and once its cluster is retired or abandoned it binds all others, until `baton user unblock` in any of them.

In a cluster that keeps no partition, only the catalog's quorum can confirm, so a cut that outlasts the lease stops it.

Until an [adopted Kafka](../docs/coming-from-kafka.md) is retired, a confirmation also needs its controller's word, through any node. So the bound holds for the revocations that Kafka's brokers acknowledge too.

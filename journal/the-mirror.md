# The Kafka layer on the client loops

**Problem.** The protocol loop set a node's highest rate, and about a fifth of its time in `share` went to the Kafka layer: fetch sessions 10%, the rest of a produce request 4.5%,
connections' bookkeeping 2%, and Metadata. A storm of connections queued in front of replication.

## Options

| Option | Why not, or why |
|---|---|
| One more thread for the whole Kafka layer | No logic would change, but each request would make two more hops, and that thread would be the next limit |
| Only fetch sessions on the client loops | Shedding, logins and quiet connections all read a connection's state, so each fetch would still visit the protocol loop, or need a second, unchecked path |
| **The whole layer on each client loop, against a copy of the realm** | Kept. A request and its answer never leave their thread. Only a call and its reply cross |
| Several data loops | Not built: see below |

The copy is no new kind of doubt: routes were hints already, and a topic's absence already had to be confirmed. Two things did need care.

- **A client's next connection may be on another loop.** So all loops see a turn's changes at one instant, and catch up before they start a request. Three things in shedding relate one connection to the next, and are shared.
- **Updates are queued for each loop, not chained.** In one linked list, a single node that had reached the old generation would keep every later one alive.

The fold hands each small batch to the loops that watch its partition. That costs one array, 0.8 KB a message, where reading the store cost three look-ups and a copy for each fetch.

## Making the rest of the loop cheaper

Measured with three nodes in one process and no clients: 24,000 one-record calls a second into each protocol loop, real sockets and journals in memory. Figures are µs of the loops' CPU for a message, over three replicas.
The machine was shared, so the two sides of each row ran at the same time, and differences under 10% may be noise.

| Change | 1,200 partitions | 60 partitions |
|---|--:|--:|
| None | 31 to 34 | 15 to 19 |
| Entries known by number, with no object; one load for a short varint; the open chunk and the quorum flattened | 30 to 33 | 12 to 14 |
| And the JVM's usual inlining | 23 to 27 | 10 to 11 |
| And a prefetch of each batch's replicas in stages ("Prefetch a batch's replicas in stages, as an experiment") | 19 to 26 | |
| The parallel collector, on the first row | 28 to 31 | |

At 4,000 and 15,000 calls a second the first row took 60 and 38 µs, so a turn costs about 160 µs whatever it carries.

**The loop waits for memory.** With few partitions the same code costs under half. A miss takes 150 ns, and more on a page that is not in the TLB: a chase through 4 MB took 20 ns a step when dense, and 121 ns with one line a page.
The staged prefetch hid those misses, but took a fifth of the loop itself, needed `Unsafe`, and listed every object of a replica by hand. A tenth is not worth that.

**Inlining goes by the cores.** On 4-core machines the usual inlining kept the compilers at over a core for 5 s after each new kind of event, against under half a core for 2 s, and writes then waited 350 to 450 ms.

## The collapse under overload

At 200,000 a second, and at 75,000 on a machine that lost 2.6 cores to its host, writes waited 30 to 56 s while the protocol loop was half idle. Late producers send larger batches, and a node admitted 128 MB of them.
Each checkpoint parsed those uncommitted entries and wrote them again, the journal passed its limit and held back its answers, and the tails grew. With a quarter of the bytes in flight, and tails copied as they are,
130,000 a second on 10 shared cores went from a p99 of 6.7 s and 11.6 KB of garbage a message to 0.75 s and 4.4 KB.

## Wrong guesses

- **That fewer objects on the path would show at once.** With 1,200 partitions the time only moved to the next cold line. The gain appeared once the compiler could inline.
- **That the highest rate was set by the loop's CPU.** It was the collapse above.

## Why not several data loops

Replication and the fold are four fifths of what is left, so two loops could nearly double a node's rate. But the journal and its checkpoints, the store, the links and some twenty classes of the control plane all use a node's replicas
by plain calls, and each would need a message and an answer. Running them in parallel under one lock was rejected unbuilt: any entry can be a seal, so any hot step can need the whole node, and the simulator could not check it.
Two nodes on one machine give the same parallelism today.

## Details that the manual leaves out

These are as of 0.11.0.

### The classes on the data path

A busy loop turns at a steady beat, so all that has arrived shares one wake-up, send and sync (`PacedLoop`). The beat slows while the host is short of cores.
Client loops, stores and compilers have [higher nice values](thread-priorities.md), so the protocol loop and the journal get a core first (`ThreadPriorities`).

With `data.threads` above 1, the loop [**forks**](forking-the-loop.md) for small batches, in **stripes** by partition. Forked code may read anything, but writes only its own partition (`Stripes`).

The protocol loop is what limits a node. Work that grows with the realm is done in slices between requests. Client loops
give it only a little work at a time (`Admission`).

1. A client loop reads the request (`ProduceMessage`), and checks each batch in place (`BatchChecker`). Produce and
   Fetch are parsed by hand, because Kafka's classes build a tree of objects for each.
2. On the protocol loop, `Calls` serves it, forwards it to the leader, or holds it briefly while there is none. Batches without
   sequence numbers go to one place at a time (`BatchLines`), outlast a link's reset (`NumberedCalls`), and are refused if their
   producer has gone on without them (`FormerLeaders`).
3. The leader encodes the entry once, into a pooled buffer (`BatchService`). It copies those bytes to its journal and to
   each member's link at the same time (`Leadership`). A follower copies them to its own journal, and acknowledges after
   the sync (`Follower`). A whole turn's acknowledgements wait for it together (`SyncWaiters`).
4. Once a quorum has synced the entry, each replica folds it in (`DataContent`). Only then is it deduplicated, given
   offsets, answered and shown to consumers, so no verdict on a sequence number is ever taken back. A final refusal is
   an entry too, and bars the copies of its batch that were sent before it (`Refusals`). A follower without consumers folds several entries at once.

The fold passes each small batch to the client loops whose consumers read that partition, and they keep the latest
(`Tail`). A waiting fetch reads only the partitions that have changed (`FetchSession`). So a consumer that keeps up
costs the protocol loop one copy, into memory that is used again (`BatchChunks`). Older and larger batches are read from the store. Each such read first reserves its
memory from one budget for the node, and waits its turn for that (`ReadRoom`). A batch that fails its checksum is read
from another node instead, and repaired (`Reader`). Once a disk's read has hung for 4 s, its store gives readers nothing, so they too ask another node (`ReadTimer`).

A busy node [leaves a gap](spacing-fetches.md) between a consumer's small answers (`FetchSpacing`).
A follower [serves its zone's consumers](zone-reads.md) while it keeps reaching the end that its leader confirms (`FollowerLease`).

# One protocol loop for a node

## The problem

Most requests hold one record, so the cost of a request decides throughput. On the test machine, waking a thread on another
core costs 27 µs, against 3 µs on the same core, and one loop makes about 50,000 unbatched socket round trips a second.

## Options

**Partitions sharded over a loop for each core.** This was the plan. A client's connection carries many partitions, so nearly
every request hops to another loop and back anyway. Each loop would batch its own messages to each peer, which multiplies
socket writes and heartbeats by the number of cores. Routes, links and the catalog would need sharing between threads, and the
simulator would have to model that.

**One loop for all partitions, and a loop for each core for clients' sockets.** The hops are the same, the costly part (sockets,
checksums, decompression, encoding) still uses every core, and everything that a node has for a peer goes in one write. The
core needs no lock.

## Choice

One loop. Only this side was built, so the comparison is reasoned. The limit is plain: a node's protocol work cannot use more
than one core. Under `depot`, with three nodes each leading 6,700 messages a second and following twice that, the loop is about 65%
busy. `Replicas` is keyed by partition and could be split if that limit is met.

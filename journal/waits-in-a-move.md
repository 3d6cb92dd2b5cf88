# Where a move's second went

The worst wait was about 1 s in a move and 350 ms in an upgrade, against a target of 250. All figures are single runs of `depot` on an
otherwise idle 32-core AMD EPYC virtual machine, with 20 cores for the nodes and 12 for the clients. Its host is shared. *Steal* is the
time for which its cores waited for the host's, in the first 16 s of the move.

## Fresh memory was not the whole answer

One earlier run had fallen from 634 ms to 362 with the nodes' heaps touched in advance, so we guessed that this would do. Two
more with touched heaps, on a busy host, gave 1.7 s and 4.7 s. In the second, the load's own sends were 3.6 s late.

The clients' 12 cores are 85% busy before anything moves. All 360 of them live in one JVM and share its compiled code, which leaves out
the branches that have never been taken. A move takes them: a refusal, a new leader, a new connection. Real applications would each
recompile on their own cores. Here 700 threads fall back to slow code at once, and starve the compiler that would rescue them.
That account is inferred from which flags helped, as we did not count the recompilations.

Every run below has touched heaps, on the nodes and in the bench.

| The bench's JVM | Worst wait, ms | Send delay max, ms | Its longest pause, ms | Steal, s |
|---|--:|--:|--:|--:|
| As it was | 3,034 | 2,337 | 2,157 | 63 |
| Quick compiler only | 303 | 202 | 62 | 10 |
| Less inlining | 294 | 143 | 57 | 5 |
| Every branch compiled | 241 | 202 | 62 | 2 |
| Both | 227 | 118 | 70 | 16 |
| Both, and every branch compiled on the nodes too | 565 | 216 | 73 | 79 |
| The same with the parallel collector and compact headers | 176 | 51 | 48 | 1 |
| Both, with compact headers (kept) | 129 | 105 | 72 | 0.5 |

Steal explains much of this table, so only the first row against the sixth, at like steal, says much about the flags. The quick compiler cost
the clients a further core. The parallel collector was not kept, as its full collections would show in a long run. Compiling every
branch on the nodes gained nothing that could be seen, and at 70,000 requests a second their p99 was 97 ms with it and 68 without.

So most of the gain is a better instrument, which Kafka's runs share. [The baseline](baseline.md) does as well under the same bench, with no touched heap.
And the stall is rarer, not gone: of the next three moves, one waited 1,832 ms, with sends 1,635 ms late. Several JVMs for the stock clients
would be the next thing to try.

A node takes its heap at the start only when the operator names one. The default stays small, as an idle node should be.

## The upgrade's 350 ms

Only deliveries waited, and for 200 to 300 ms whenever leaders were changing. A former leader goes on serving its consumers for up to
500 ms, so that they do not all leave at once. In a move it is a shadow, and is sent only what has committed. Within a cluster it stays a
member, and a member hears of a commit with the next entry, or after 250 ms: [a saving](cache-misses.md) that assumed that nobody reads there.

| Option | Verdict |
|---|---|
| Send consumers on at once | They would ask nodes that have yet to hear of the route |
| A shorter delay everywhere | It brings back the messages that the delay saved, on every partition for ever |
| No delay in a leader's first second | Chosen. The worst wait fell from 417 ms to 100, together with the change to the bench |

Only the last was built.

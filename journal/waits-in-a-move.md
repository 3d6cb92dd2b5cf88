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
That was our account, inferred from which flags helped. It was [wrong about the long stalls](#the-stall-was-the-benchs-heap-doubling).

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
But the stall was not gone: of the next three moves, one waited 1,832 ms, with sends 1,635 ms late.

A node takes its heap at the start only when the operator names one. The default stays small, as an idle node should be.

## The stall was the bench's heap doubling

We were about to split the stock clients over several JVMs, and first logged the bench's safepoints and recompilations. The first move waited
2,986 ms. It had 12 recompilations in its first 13 s, and none in the stall. It had one pause of 2,073 ms, in which G1 grew the heap from 4.7 to 9.5 GB with 0.3 GB
in use. G1 grows a heap whose pauses take too large a share of the time, and a fixed young generation never lets that share fall. `AlwaysPreTouch`, our own
cure for fresh memory, then touches all of the new heap inside the pause. It seems to take seconds only where the virtual machine has never used that memory,
which would explain why it had struck the first run of a series, on Kafka too.

| The bench's heap | Worst wait, ms | Its longest pause, ms | At the end |
|---|---|---|---|
| Growing as G1 likes | 2,986, 177, 281 | 2,073, 66, 71 | 7.4 to 9.5 GB |
| Fixed at 3 GB, alternating with the above | 130, 200, 116 | 29, 26, 24 | 3 GB |
| Growing by one region at a time (kept) | 104 to 665 in 18 runs | 14 to 55 | 1.3 to 1.4 GB, in two other runs that began at 1 GB |

A fixed heap would be too large for a small load and too small for a long one. `scripts/measure` now prints the load's longest pause and the steal.

## The end of a move

In ten of those 18 runs, made on two machines, the worst wait was 173 to 665 ms, and in eight of the ten it came as the last partitions left. Six of the ten
logged the clients, and give only acknowledgements. In the worst, the wait was on most partitions, while no JVM paused for long and the nodes' loops had time to spare. Two things happen in that second.

- **The old nodes closed 700 idle connections in one sweep**, and each close makes a client refresh. They are now spread over 2.5 s. In four alternating
  pairs the worst wait was 174, 109, 109 and 156 ms before, and 129, 107, 104 and 122 after. That machine had no large spike on either side, so this shows little.
- **The old nodes delete their files**, at up to 4,000 discards a second on the one disk that all eight share. Its flushes fell from
  over 4,000 a second to between 600 and 2,000 in two of the spikes. A third spike went on after the disk was quiet. Deletion is not paced.

## There and back

A pace of 400 a second is asked for from the first moment, so the ramp that lets a target warm up is skipped. On a quiet host the longest waits are on
the way there, on the first topics to arrive. The nodes' compilers then take 5 to 8 of the servers' 20 cores, which are 85 to 90% busy.

| Nodes' compilers | Worst wait there, ms | Back, to warm nodes | Steal, cores |
|---|---|---|---|
| As they are | 385, 467, 867 | 169, 150, 1,170 | 0.1, 0.1, 0.2 |
| At the lowest priority | 611, 543 | 178, 122 | 0.1, 0.1 |
| The quick one only | 413, 409 | 387, 218 | 0.5, 0.9 |

Neither was kept. The 867 and 1,170 ms came as the last partitions left, on under 1% of partitions, before closes were spread. We did not trace them.
With 2 to 5 cores stolen, three more runs waited 828, 877 and 1,004 ms.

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

# Admission on an overloaded node

**Problem.** A real node that was given 2.5 times its load filled a 2 GB heap. Replication waited 1.6 to 3 s behind client work, so its peers
called it slow, and writes timed out. The only limit counted wire bytes, 128 MiB of them, which is seconds of small requests. The protocol loop
ran all that had arrived before it read its peers again.

**Now** a client loop hands over a bounded amount of work, and more as receipts come back. A receipt is one task for each 32 units, so a node
that keeps up pays no atomic and no timer for this. The rest stays unparsed, and is taken in fair turns (`Admission`). Writes in flight have a
bound of their own, which also bounds forwarded calls and what a quorum's outboxes hold. The throttle already bounds the other outboxes.

| Option | Why not |
|---|---|
| Refuse the excess | Each refusal costs a parse, and comes back as a retry |
| Slice the protocol loop's queue | The queue still holds parsed requests, in the order of arrival, so a quiet client waits behind the flood |
| Size the window of writes by their delay | A slow disk or a distant quorum would shrink it on a node that is not overloaded. Not built |
| Shares for each topic | The request would have to be parsed before it waits. Not built |

**Wrong guess: plain start-time fair queueing favours a quiet client.** With turns of equal size, all waiting connections have the same tag, and
the quiet one joins behind them. In `AdmissionTest` it waited for 15,036 requests. It may now save up two turns, and waits for under 1,500.

**Wrong guess: one bound fits both layouts of threads.** Where the protocol loop also serves the sockets, it takes a batch in every second round
of a turn, so it has a smaller bound.

## Figures

`scripts/measure overload`, untrained, 15 s, with three nodes on two cores, and so no client loops. The machine had 32 cores and a load average of
50 to 95, and one build's peak varied from 28,000 to 54,000 a second. So the shares say little, and no run shows the collapse of the real node.

| Connections | Bound | Carried a second | Share of that run's peak | Another topic: median commit, worst wait |
|--:|--:|--:|--:|--:|
| 9,000 | None, an earlier build | 33,000 | 77% | 2.5 s, 8.5 s |
| 9,000 | 1,024 | 37,000 | 109% | 1.8 s, 7.9 s |
| 9,000 | 128 | 49,000 | not run | 0.26 s, 3.8 s |
| 2,000 | None | 44,000; 46,000 | 157%; 154% | 0.35 s, 1.4 s; 0.30 s, 1.1 s |
| 2,000 | 384 | 37,000 | 76% | 0.47 s, 1.8 s |
| 2,000 | 128 | 34,000; 38,000; 36,000 | 122%; 120%; 66% | 0.27 s, 2.0 s; 0.23 s, 1.4 s; 0.29 s, 1.7 s |

With 2,000 connections the bound cost about a fifth of the rate and gained nothing, probably because long turns batch better. It was kept for
what it does with 9,000. There a connection's share is about five requests a second, which the other topic's producers exceed. They are then held
back like the flood, so their wait is a miss. A node with more cores has larger shares, and is yet to be measured.

## The order of service

An overloaded node lets requests wait in their sockets, and serves replication first. Writes, commits and other requests queue apart.
The oldest goes first, up to 64 units for a connection in each round, and an eighth of the work goes to the quietest. A quiet client can still wait for a flood's first round. A new connection's first 16 requests keep its place in the queue. A request is one **unit of work**, and one more for each 2 KiB and each 64
fields. Metadata for all topics is one more for each 32.

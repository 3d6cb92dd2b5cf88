# Forking the protocol loop

## The problem

One thread replicated all of a node's partitions. In `share` it was 65 to 78% busy, and three nodes stopped at 160,000 messages a second with
11 of their 20 cores idle. The goals were a busiest thread of 40%, and 240,000 a second at a p99 of 100 ms, with no more CPU for a message.
**Both were missed**, and `data.threads` stays at 1 by default.

## Options

**Loops that share nothing:** one for links, one for control, the catalog and groups, and several for data, joined by inboxes. It was not built, so this is reasoned.
Each loop needs its own copy of the nodes' states and routes, and over 30 classes that use replicas would have to ask and wait. A write would cross threads
eight times more. Each crossing costs a wake-up of 27 µs, or half a beat on a paced loop. And each ordering below would need a protocol.
It has two merits that the choice lacks: no serial part but the links, and a thread of its own for the control plane.

**Fork and join (built).** The loop sorts a turn's steps into stripes by partition, and several threads run the stripes while nothing else of the core runs.
Only small batches and commits of steady partitions run forked. Everything else declines, and runs on the loop after the join. A turn with under 64 steps
does not fork, so a lone request crosses no thread. With one thread there are no stripes, and nothing is queued.

| What rests on one thread | Why it still holds |
|---|---|
| A reset precedes later messages, and follows earlier ones | `Peers` runs the queued steps first, and checks that none is left |
| Floors before admission; `Departure`; `SeatLoans`; the census after a drain | There is one copy of each state, and only the loop alone changes it |
| An envelope's `min_in_sync_version` before its entries; the lineage gate | The header is taken before its messages are queued |
| A checkpoint discards only what is rewritten | Journal and store get a fork's output at the join, before any other code runs |
| `UnreadWrites` and `NumberedCalls` see one queue; logged refusals | `Calls` runs on the loop. All of a partition's calls pass through its stripe in order, and a term that ends gives them back at once |
| A route is published no later than a reply | Replies and watchers' events are passed on by the loop, and no route changes in a fork |
| Lag and `Headroom` show the worst thread | The loop waits for every join, so its turn includes the slowest thread |

The simulator runs a fork's stripes one after another, in a seeded order, and delays three in ten runs so that timers and resets come first.
That covers every interleaving only if stripes share nothing that they write. So `SharedWrites` compares all of a node's objects around each stripe,
in one fork in a thousand, and in one in seven of `ForkStoriesTest`. It does not see static fields, or a shared object that only one stripe happened to write.

## Figures

`scripts/measure share` with 18 s of warm-up and 8 s timed, on a 32-core AMD EPYC virtual machine. These are single runs, in this order. The host was crowded
in the first four, which shows in the client loops' time, as their work is the same in all.

| Threads | Stripes a thread, steps to wake one, spin | Loop busy | Loop + helpers, µs a message | Client loops | All | Acknowledgement p99, ms |
|--:|---|--:|---|--:|--:|--:|
| 1 | | 73% | 28.9 | 40.7 | 98 | 24 |
| 3 | 4, 32, 50 µs | 75% | 29.1 + 12.0 | 46.3 | 111 | 43 |
| 2 | 4, 32, 50 µs | 75% | 29.6 + 8.1 | 46.0 | 105 | 39 |
| 1 | | 78% | 30.9 | 46.6 | 101 | 33 |
| 3 | 2, 32, 10 µs (kept) | 58% | 22.7 + 10.4 | 38.6 | 89 | 25 |
| 3 | 4, 12, 50 µs | 64% | 24.9 + 13.9 | 41.6 | 101 | 33 |

At 200,000 a second with 1, 2 and 3 threads, and at 240,000 with 3 and 4, every run fell 7 to 23 s behind. The loop was then only 37 to 55% busy, and requests held 4 to 30
records. One thread fell least far behind. The cause was not traced then. The store's back-pressure on the one shared disk, and the short warm-up, are the suspects.

**One thread, before and after.** Three nodes shared four cores of a busy machine, at 8,000 messages a second, in two alternating pairs. A message cost 199 and 209 µs before the change,
and 225 and 229 after, with an acknowledgement p99 of 923 and 1,296 ms against 856 and 829. The loop's system time rose in the same proportion as its user time, though no system call
changed, which suggests noise. But both pairs went the same way, so it is not shown that a small node is no slower.

## With the data in memory

The plan was to remove forking if it gained nothing there. It gains at a full loop, so it stays. These are `scripts/measure share --producers 4000 --linger-ms 0` with `IN_MEMORY=yes`, in turns on a 32-core AMD EPYC virtual machine,
untrained, with about 20 s of warm-up and 6 to 8 s timed. A node that falls behind gets fuller requests, which are cheaper, so compare the requests too. All runs carried their rate.

| Build, a second | Threads | Acknowledgement p99, ms | Requests a message | Loop + helpers, µs | Loop busy | Busiest client loop | All, µs |
|---|--:|---|---|---|---|---|---|
| 0.9.0, 240,000 | 1 | 4,379, 706, 618 | 0.51 to 0.72 | 11.2 to 12.4 | 96 to 100% | 68 to 78% | 37 to 45 |
| | 3 | 831, 341, 199 | 0.63 to 0.94 | 10.6 to 10.9 + 6.5 to 9.3 | 86 to 90% | 76 to 96% | 48 to 55 |
| 0.10.0, 200,000 | 1, with a core stolen | 635 | 0.70 | 14.5 | 98% | 74% | 54 |
| | 4 | 152 | 0.98 | 11.9 + 10.0 | 82% | 94% | 63 |
| 250,000 | 1 | 580 | 0.68 | 11.5 | 98% | 72% | 39 |
| | 4 | 240 | 0.90 | 10.2 + 8.2 | 86% | 95% | 50 |
| 300,000 | 1 | 1,086 | 0.63 | 9.5 | 98% | 72% | 34 |
| | 4 | 308 | 0.82 | 8.6 + 6.5 | 89% | 95% | 42 |

None keeps a p99 of 100 ms. With helpers, the client loops are the fullest threads. `baton local` tells each node of three cores at most, so it has only two of them. That is why half of the machine stays idle.

0.9.0 allocated 16 to 18 KB for a message when it forked, as each stripe dropped its buffers beyond 128 KB and grew them again. It now keeps up to 1 MB, and allocates 5 to 6 KB.

[Beside the peers' thread](cost-against-its-goals.md#the-highest-rate) the gain is smaller.

## Wrong guesses

- **That the loop would shed what the helpers take on.** They took 8 to 14 µs, and it shed 1 to 6. It still has the sockets, `Calls` and the publishing.
  It now also copies each journal record and message once more, wakes the helpers and spins at the join.
- **That a turn forks once.** A link's other messages and each flush of the links run the queue early. In a profile of three nodes on four crowded cores,
  only 57% of the loop's time on stripes came at a turn's end.
- **That the loop alone set the highest rate.** See the runs at 200,000.

## Not tried

Handing a stripe's buffers to the journal and the links with no copy; one fork for each beat; letting a link's other messages pass other partitions' steps;
and forking only while the loop is nearly full, which would make more threads free below that.

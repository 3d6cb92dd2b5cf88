# The data path, measured

**Problem.** [The new path](encode-once.md) was to halve the cost of a message in `share`, and left some settings open. It reached 0.77 of the release's cost,
and no setting closes the gap. [Performance](../docs/performance.md) has the final runs. Figures here are µs of server CPU for a message, over three replicas.

## The roofline

A message of `share` makes 1.85 requests, a produce and 0.85 fetches. A throwaway server that only answers takes 22 µs for a produce request on such a machine, and a tuned
prototype with a journal, replication and long polls takes 31 to 46 for a message, at 0.35 to 0.78 fetches. It has no consensus for each partition, and no store sorted by partition.

| Threads, user + system | 0.1.0 | Now | What bounds it |
|---|---|---|---|
| Clients' loops | 16 + 27 | 12 + 25 | A read and a send for each request, in which loopback also charges the receiver's side. Only fewer requests would lower the system time |
| Protocol loop, and the peers' thread | 33 + 6 | 26 + 3.5 | [Cache misses](waiting-for-memory.md). The prototype's protocol takes 4 to 5 |
| Store | 4 + 8 | 2 + 4.5 | The copy into the page cache |
| Journal | 4 + 4 | 1 + 4.5 | Its syncs |
| Compilers | 1.5 | 3.4 | Still warming up after 30 s |
| All | 107 | 83 | |

The kernel takes 37 µs. With the prototype's 5 for the protocol, the floor of this design is about 42, so the goal of 53 leaves 16 for user time, where we spend 45.
The protocol loop has most of that. Its profile is flat: no method has over 5% of the loop to itself. It also sets the highest rate: the servers used only 8 of their 20 cores
at 130,000 a second, and no more at 200,000, where the waits grew to 19 s. Twice the rate needs a second data loop, or a partition's state packed into a few cache lines.

## Against the goals

The builds took turns, trained, with [these commands](figures-of-earlier-releases.md#one-machine). For a commit, a lone message and the idle figures they ran side by side, each on cores of its own.

| What | Baton 151c33fc | Baton 0.1.0 | Kafka | Goal | Verdict |
|---|---|---|---|---|---|
| `share`: server CPU for a message, µs | 79, 75, 71 | 115, 116, 108 | 342 | Half of 0.1.0 | Missed |
| `share`: acknowledgement p99, ms | 23, 30, 28 | 31, 45, 37 | 91 | 25 | Missed |
| `share`: delivery p99, ms | 27, 33, 31 | 35, 51, 41 | 91 | 40 | Met |
| `share`: heap allocated for a message, KB | 4.2, 4.2, 4.2 | 19.6, 19.5, 19.4 | 51.5 | 4 | Missed |
| `share`: longest pause, ms | 8.5, 14, 7.6 | 22, 33, 21 | 20 | 10 | Missed once |
| `share`: the load's own CPU for a message, µs | 54, 50, 50 | 55, 55, 50 | 65 | 50 | Missed |
| One-record requests a second, and acknowledgement p99 | 160,000: 49 ms. 180,000: 2.7 s | 100,000: 46 ms. 130,000: 136 ms | | Twice 0.1.0, at 100 ms | Missed |
| `depot`: server CPU for a message, µs | 129, 134, 123 | 198 | 676 | A fifth of Kafka's | Met |
| `depot`: acknowledgement p99, ms | 22, 22, 21 | 22 | 60 | | |
| `depot` with TLS, SCRAM and ACLs: CPU, µs | 156 | 251 | | Adds no more than in 0.1.0 | Met |
| `depot` moved at 400 handoffs a second, untrained: worst wait, ms | 631, 666, 696 | | | 500 | Missed |
| Three times the peak rate, over 9,000 connections: share of the peak carried | 117% | | | 80% | Met |
| Another topic's worst wait meanwhile, ms | 142 | | | 3,000 | Met |
| A commit: CPU, µs | 53 | 89 | | Half of 0.1.0 | Missed |
| Big batches, MB a second for a core | 76, 74, 56 | 77, 90, 74 | 75, 75 | 1.5 times Kafka's | Missed |
| A lone message: acknowledgement p50 and p99, ms | 2.2, 7.7 | 2.7, 11.1 | | No slower than 0.1.0 | Met |
| An idle node, resident, MB | 190 | 179 | | 0.1.0's plus 20% | Met |
| An idle connection, resident, KB | 2.7 | 8.7 | | 8 | Met |

In `share`, 35 µs of a message are the kernel's, and 24 to 27 of those go to the clients' sockets. The thread that replicates takes 22 to 25 µs. The load's own send delay had a p99 of 3 to 6 ms.
On a second machine `depot` cost 139 µs against Kafka's 720. The rate of 180,000 is from a third. In the short runs of big batches, compilers took 0.5 to 0.6 cores.

## Each setting by itself

Single runs of `scripts/measure share --warm-up 20s`, timed for 10 s. Each block had its own machine and commit, so compare within a block. Differences under 5 µs may be noise.

| Setting | µs | Fetches | Acknowledgement p50, p99, ms | Delivery p99, ms |
|---|--:|--:|---|--:|
| One client loop, less inlining, three runs | 76, 76, 73 | 0.46 to 0.57 | 28 to 38, 65 to 91 | 79 to 109 |
| No client loop | 55 | 0.19 | 174, 480 | 2,830 |
| Two client loops | 96 | 0.79 | 16, 44 | 53 |
| The usual inlining | 71 | 0.66 | 22, 50 | 60 |
| | | | | |
| Two loops, the usual inlining, a beat of 1 ms, spacing of 8 ms | 80 | 0.85 | 12, 26 | 29 |
| One loop | 73 | 0.64 | 23, 59 | 71 |
| A beat of 2 ms | 78 | 0.84 | 13, 38 | 41 |
| Spacing of 16 ms | 85 | 0.70 | 12, 38 | 44 |
| Netty's checks off, while the host stole a core | 90 | 0.82 | 14, 43 | 49 |
| | | | | |
| Two loops, the usual inlining, spacing of 24 ms, two runs | 88, 87 | 0.56 | 12 to 13, 34 to 53 | 47, 65 |
| Less inlining | 93 | 0.55 | 13, 71 | 90 |
| A beat of 0.5 ms | 90 | 0.56 | 11, 38 | 50 |
| A beat of 2.5 ms | 82 | 0.56 | 14, 32 | 47 |
| A young generation of 64 MB, tenured after two collections | 85 | 0.55 | 12, 87 | 112 |
| Netty's older pooled allocator, and its checks off | 87 | 0.55 | 12, 93 | 114 |

In the last two rows the load's own send delay had a p99 of over 30 ms. The small young generation paused 43 times, for up to 13 ms, so it missed the aim of 10 too.

- **Two client loops.** Fewer look cheaper, but only because they are full: consumers wait, and so fetch less often.
- **A beat of 1 ms.** A longer one saves 2 to 5 µs, and adds 1 to 2 ms to a median write.
- **Spacing of 8 ms.** With 24 ms a third of the fetches go, but the median delivery takes 23 ms in place of 13, and the p99 misses 40 ms.
- **Less inlining stays.** The usual amount saves about 5%. But `depot`, moved at 400 handoffs a second, had a worst wait of 469 ms with it and 381 without, in one run each,
  as [earlier runs](busy-loops-and-cold-targets.md) would suggest. The worst wait matters more.

## Wrong guesses

- **That a loop at 79% of a core has room.** The single client loop never showed more, yet its queue added 10 to 20 ms. The rest is probably soft interrupts, which a thread's time leaves out.
- **That the page cache costs 12 to 20 µs.** The store's system time was 13 to 15 µs in a fresh machine's first run, which touches its memory, and mostly 4 to 6 after that. So direct I/O was not built.
- **That `Verifier.firstHole` runs for each message.** The profile gave it 3% of the loop, but it is called only after a change. The samples probably belong to `Replica.flush`, into which it is inlined.

## Not measured

Other collectors, Netty's recycler, four client loops, no spacing, and any of these settings on `depot`. Big batches cost more than in the release in the one run, 1.76 cores against 1.48.
That is not traced. The usual inlining in a short run is one suspect.

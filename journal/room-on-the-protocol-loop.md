# Room on the protocol loop

**Problem.** On real machines a source's protocol loop computes or waits for a core 95% of the time at Northwind's share. The goal was half of its time for a message.
**It is missed.** A thread for peers' sockets takes an eighth to a fifth on real machines, and is the default from six cores. The other changes take a few percent.

## Method

Alternating runs drift by more than any of these changes gains. So a throwaway harness ran whole nodes in one JVM, with real sockets and their data in memory, and gave them one-record batches through a `Mirror`.
Two such JVMs took turns of a second on the same four cores of a busy Intel virtual machine, and each counted its protocol loops' CPU time. Unless a row says otherwise, there were three nodes,
1,200 partitions, 36,000 or 45,000 messages a second, and the launcher's flags for under six cores. Figures are µs for a message, over all loops. **Differences under 8% may be noise**, as the JVM that went first was up to that much cheaper. The changed one went second, but in the first of the reader's runs.

## The profile is flat

At 50,000 a second followers' appends were 21% of the loops, and 12 of those their folds. A leader took batches in 15%, and sent, folded and answered in 25%. Sockets had 11%.
Only the loading of working sets had over 3% to itself, at 8. A real node among 150, in a move, differs in two ways. Its loop is in the kernel for a fifth of its time, for some 8,000 envelopes a second.
And of 641 samples in Java, 8% were summaries for metrics, 5% feeds that wait for credit, and 2% the realm's clock.

## What was tried

| Change | Before | After | Kept |
|---|--:|--:|---|
| Entries' usual fields are read in their order, with no switch | 33.5, 29.0 | 30.7, 31.3 | No. The order of the JVMs decided both runs. It is in ecea7301 |
| With that reader, a number is written in one store, a leader's small entries lie in `EntryChunks`, and an outcome does not touch its batch | 34.2 | 32.0 | Yes. In the profile, encoding an entry fell from 3.7% to 1.2 |
| A follower folds every 400 ms, and not every 125 | 31.5 | 32.5 | No, as no gain showed |
| A feed without credit reads no entry and no `Leg`; `RealmClock` boxes and sorts nothing; a summary stays fresh four times as long | | | Yes. **Not timed**: the harness seldom does these, so they are sized only by the real profile |
| **Peers' sockets on a thread of their own** (`Inbox`) | 32.9, 36.3 | 31.2, 34.8 | Yes, as `peer.threads=1`. The process took 10 and 13% more CPU |
| The same with 12 nodes, at 12,000 a second | 109.5 | 77.0 | The process took 5% more |

That thread reads, checks and writes frames, parses their headers and does TLS. Each connection may have 512 KiB waiting for the protocol loop, and a close follows its envelopes. The core sees the same calls in the same order.
Its gain follows the number of envelopes. Real nodes of six cores ran both ways side by side, with 21 to 29 in each group, and had equal CPU and waits for writes:

| The protocol loop is on a core, % | Without that thread | With it |
|---|--:|--:|
| Sources | 64 | 56 |
| Targets | 56 | 45 |

A healthy source then carried 25,000 a second at a mean wait of 90 ms. A lone request crosses threads four times more. With three nodes and their client on four crowded cores, its p50 rose from 5.1 and 5.0 ms to 5.5 and 6.0.

## The JVM's flags

| In place of the launcher's flags | The launcher's | These |
|---|--:|--:|
| The JVM's defaults | 33.1 | 28.0 |
| Only the limits on traps at their defaults | 33.3 | 29.5 |
| Those limits at 1, and not 0 | 31.8 | 29.3 |
| `MaxInlineLevel=9` | 39.8 | 40.2 |

So most of the price of [those flags](compilers-in-a-move.md) is compiling every branch, and not inlining less. A limit of 1 lets a move discard a busy method once, and [has since been chosen](cost-against-its-goals.md#three-settings).

## What bounds three nodes

`IN_MEMORY=yes TRAIN=no HEAP=4g SERVER_CORES=0-17 CLIENT_CORES=18-31 SECONDS_TIMED=8 scripts/measure share --rate 200000 --producers 4000 --linger-ms 0 --workers 14 --warm-up 18s`,
in turns on an idle 32-core AMD EPYC virtual machine:

| | 0.8.0 | 310ba29c | With `peer.threads=1` |
|---|---|---|---|
| Acknowledgement p99, ms | 304, 273, 433 | 150, 99, 106 | 117, 94, 127 |
| Busiest protocol loop, % | 98, 95, 98 | 87, 93, 95 | 84, 85, 86 |
| Busiest client loop, % | 83, 83, 89 | 88, 89, 90 | 90, 88, 89 |
| Protocol loops, µs | 14.5, 13.7, 14.4 | 12.9, 13.9, 14.0 | 12.6, 12.6, 12.7 |
| All of the servers, µs | 58.6, 46.1, 47.5 | 47.4, 48.5, 51.0 | 53.0, 52.7, 53.2 |
| Allocated, bytes | 3,731, 4,085, 3,979 | 2,070, 2,440, 2,346 | 2,245, 2,114, 2,128 |

The build is not slower than 0.8.0, as [one pair of runs](short-of-room-measured.md#the-highest-rate) had suggested. Cores idle because a node has three busy threads, its protocol loop and two client loops, and all are nearly full.
So 300,000 a second needs more client loops and a third off the protocol loop.

## Not built

| Idea | Why not |
|---|---|
| Feeding the third copy in bulk, every 100 ms | About 8% by the profile. But a quorum would no longer hide a slow member |
| Loading several partitions' states and rows in steps, ahead of their folds | About 3% by the profile |
| One connection for both directions | Bare acknowledgements are 3,050 of a real node's 6,900 segments to peers. It needs a new handshake, and new rules for what a close proves |
| No heartbeat within half a beat of another envelope | About 7% of a real node's envelopes, by arithmetic, for 60 ms less patience with a pause |
| Fewer fetches, less garbage, cheaper wide commits | Nothing was changed. A client loop is half in the kernel, at one read and one send for a request |

**Wrong guesses.** That shallow inlining was what the flags cost. And that mispredicted switches were what parsing costs.

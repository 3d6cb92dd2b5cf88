# A cheaper batch

**Problem.** In `share` at 50,000 messages a second the protocol loop spent 25 µs of user time on a message, where a prototype spent 5. The journal took 8 more.

## The loop waits for memory

A throwaway harness ran three nodes' cores on one thread, with 1,200 partitions, 50 batches in each simulated millisecond, and no sockets or syncs. Two builds took turns in one JVM,
a tenth of a second each, for 300,000 batches. Two copies of one build differed by 3%. The host was busy, so compare only within a row.

The harness never sleeps, yet cost as much as a real loop, so cold code is not the cause. On that AMD EPYC a load that depends on the last took 150 to 186 ns, and independent ones 10 to 14.

| Change | µs a message, before | After | Kept |
|---|--:|--:|---|
| Load all of a replica's objects first, found by reflection | 15.6 | 13.8 | No |
| Only those marked `@Hot`, and the entry that is next folded (`WorkingSets`) | 23.5 | 20.4 | Yes |
| And again at the first acknowledgement, with the set found less often | 14.3 | 13.9 | Yes, though within the noise |
| Both of those together, on the parallel collector | 21.2 | 17.8 | |
| Load the store's buffer ahead of its end, and skip a busy partition's timed flush | 12.1 | 12.4 | No |

[Earlier prefetching](waiting-for-memory.md) gained nothing on other machines, and why is still unknown. It listed every object by hand, where a mark on a field now does.
What is left is flat: the loads themselves 14%, parsing entries 7%, the producers' rows 6%, and finding a replica by its id 5%. Acknowledgements take about 6% at both ends, so one vector of them for each link was not built.

## Waste

`CRC32C` copies a read-only buffer through a new array. That was 21% of what a node allocated in one profile, and about 1% of the loop. Parsing each envelope's `NodeState` was under 1%. Both are gone.

## Closures

On under six cores the launcher sets `PerMethodTrapLimit=0`. The compiler then makes each lambda that captures something by a call into the JVM, and never removes it. So a steady batch's path has small named classes instead.
In one profile each on such nodes, those calls fell from 6.1% of the protocol loop to 2.7%, and a message's heap from 4.9 KB to 4.0. The loop's time did not fall: 31.9 µs before, and 32.6 after, on a busy machine.

## Beats

`scripts/measure share --rate 50000`, timed for 22 s, before the change above. Two realms ran side by side on an otherwise idle 32-core virtual machine, and shared its disk. In µs a message, user + system:

| Setting | Runs | Journal | Protocol loop | Compilers | Acknowledgement p50, ms |
|---|--:|---|---|---|---|
| As it was | 4 | 6.2 to 7.2 | 27.6 to 29.5 + 5.3 to 5.9 | 7.4 to 9.1 | 13 |
| **A busy journal syncs every 2 ms** (kept) | 3 | 4.2 to 4.5 | 26.0 to 32.2 + 4.9 to 5.2 | 6.3 to 6.8 | 13, 14, and 16 while the host stole 1.3 cores |
| The protocol loop's beat at 2 ms | 2 | 7.8, 8.4 | 29 + 8.4 to 9.0 | 6.4 | 11 |
| Inlining between the launcher's two settings | 1 | 7.1 | 29.6 + 5.8 | 3.9 | 12 |

A journal is busy if one sync holds 16 records, so a lone producer never waits.

**Wrong guess.** The slower beat made more syncs. With two peers the loop probably sees too few socket events to keep a beat at all, so that row shows a loop with none.

## The acknowledgements' p99

It was 31 to 39 ms wherever the load kept up, against a goal of 20. About 1,000 syncs in each run took over 3 ms, which is a quarter of the time, and a tenth to a fifth of all writes waited over 7 ms.
The worst seconds came about every four, as checkpoints do. So the journal probably waits behind the stores' write-back. Nodes that keep the same partitions reach their checkpoints together,
so a quorum cannot hide it. Staggered checkpoints and a narrower write-back window are untried.

## Large batches

Nothing was changed. In one profile of `scripts/measure batches`, without the compilers, copies and checksums in Java took 24%, and the kernel's sockets and files 37%.
Lending an entry's array to the journal and the links would remove about 7%, and native entries about 10% more. One and a half times Kafka's bytes needs a third, so it also needs [the store past the page cache](big-batches.md), and more.

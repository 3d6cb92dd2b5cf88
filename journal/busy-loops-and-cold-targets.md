# Busy loops, and cold targets

All figures are single runs of `depot` on a 32-core AMD EPYC virtual machine, with 20 cores for the nodes and 12 for the clients.
Runs of one setting differ by up to a factor of two, so only the large differences mean much.

## A message cost 330 µs of server CPU

The guess was that Protobuf and allocation would dominate. A profile showed system calls instead: each loop woke for one event,
and sent, synced and woke other threads for that one. Batching "whatever has arrived" gathers nothing when a loop keeps up.

| A busy loop turns | Server CPU in 13 s | Acknowledgement p50 | p99 |
|---|---|---|---|
| At every event | 78 s | 7.4 ms | 30 ms |
| Every 1 ms | 54 s | 10.0 ms | 25 ms |
| Every 2 ms | 52 s | 9.4 ms | 24 ms |

One millisecond was kept, as two gained nothing more. The trial is commit `3646761`. A lone client in lockstep would only lose by a
beat, so a loop that gathers too little stops waiting.

## The first move stalled for seconds

The guess was the history copy. But over half of the targets' CPU went to the optimising compiler, while their loops ran
profiling code and a thousand partitions arrived at once. Each JVM also sized its compiler and collector for the whole machine.

| Nodes' JVMs | Handoffs a second | Worst wait p99 | max |
|---|---|---|---|
| Defaults (three runs) | 400 | 1.87 to 2.41 s | 2.36 to 3.06 s |
| Sized for 3 cores | 400 | 1.29 s | 1.75 s |
| and a pre-touched heap | 400 | 0.94 s | 1.23 s |
| Sized for 3 cores, quick compiler only | 400 | 0.76 s | 0.86 s |
| Sized for 3 cores, less inlining | 400 | 0.82 s | 0.87 s |
| and a pre-touched heap | 100 | 0.23 s | 0.38 s |

Less inlining was kept, since it does as well as the quick compiler without giving up the optimising one. A pre-touched heap was
not, as it slows restarts and fills an idle node's memory. A move now starts at 25 handoffs a second and speeds up.

That did less than the last row suggests: the waits now came late in the ramp, as the compiler was still at work then. And at a
fixed 123 a second, on a busy host, one move with no fault still made a write wait 3.3 s. So nodes now report how late their
heartbeats run, and the mover slows down while they lag. At that pace, on 16 + 10 cores, the worst wait went from 1.63 s to 0.99 s.

The mark for "lagging" was first a fixed 4 ms. On real machines that were 70% busy, nodes lagged by 8 to 15 ms with no move at all, so
a move ran at its floor of a tenth throughout. The mark is now twice the lag at the move's start, from 4 to 25 ms.

What is left comes in the first seconds, while targets load classes. [A training run](training-and-memory.md) takes most of that away,
and [a later search](waits-in-a-move.md) took up the touched heap after all.

# Compilers in a move

**Problem.** From a move's first second the optimizing compilers of 15 nodes took 6 to 9 of a machine's 32 cores, for over a minute, despite
[training](training-and-memory.md). The launcher already inlined less on hosts of under six cores, but went by the whole host's cores.

`stress` at scale 0.4, one run each, on a virtual machine of 32 cores, at "Pace a move by the nodes that each handoff touches" before
the changes to reactions. The optimizing compilers' CPU includes the load's, about 60 s.

| Nodes' flags | Compilers' CPU, s | Worst wait, s | Moved after 100 s, of 9,681 | Waited for the host, s of about 3,500 |
|---|--:|--:|--:|--:|
| The usual inlining | 850 | 5.0 | all, at 77 s | 1,289 |
| and compilers at nice 19 | 900 | 34 | 7,843 | 807 |
| Less inlining | 340 | 45 | 9,115 | 1,037 |
| and every branch compiled | 330 | 5.2 | 9,464 | 460 |
| and compilers at nice 19 in place of that | 320 | 8.5 | 9,375 | 613 |
| The quick compiler only | 70 | 30 | 4,320 | 836 |

**The waits decide nothing.** The host took up to a third of the CPU, and each run over 30 s was one source that stayed saturated after the storm.
Only the compilers' CPU is clear.

**Choice.** A node inlines less if its own share is under six cores. The launcher reads that share from the JVM's options.

**Wrong guess.** That a low priority would give the compilers only idle time. Each local node has a session of its own, and Linux's autogroups
then divide the CPU between sessions first. The quick compiler alone is too slow for a loop that is nearly full.

## Every branch, again

One run of `stress --scale 0.4` at commit fecd97ab had `NODE_JAVA_OPTS="-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"`, so that a branch first taken in a move discards no compiled code.
It followed [three without](overload.md#six-runs-under-storms) on one 32-core AMD EPYC virtual machine.

| Nodes' flags | Worst wait, s | Released after, s | The whole job's CPU, s | Stolen CPU, s |
|---|---|---|---|---|
| The launcher's | 8.8, 3.8, 3.2 | 68.7, 52.4, 47.4 | 3,316, 2,702, 2,570 | 41, 3, 0 |
| Every branch compiled | 3.3 | 54.3 | 2,804 | 0 |

It shows no gain over the two quiet runs, and still misses 3 s. The compilers' own CPU was not recorded.

**It has a price.** With `PerMethodTrapLimit=0` the JVM gives up its intrinsic for `Unsafe.allocateInstance`, so each closure that captures a value is made by a native call.
In a loop that only makes closures, one took 40 to 70 ns, against 4 to 10 with a limit of 1 or the default. In `share` on four cores, after a minute, those calls were 6.8% of the protocol loops and 1.1% of the client loops.
A small named class avoids them. A limit of 1 does too, but lets a method be discarded once for a new branch. It [cost a move nothing](cost-against-its-goals.md#three-settings), and the launcher now uses it. The limit of 0 [costs the loop a ninth](room-on-the-protocol-loop.md#the-jvms-flags).

## A target compiles while it waits

In a move's first seconds the compilers of `stress` still took 6 to 7 of 32 cores, and the sources' protocol loops waited for a core 40% of the time. Yet the targets had been idle for a minute.
The JVM can compile from a trained profile, but only once every class that the method touches is initialized. So the training lists its 5,800 classes, and a linked node initializes them at its first start.

One idle node, 30 s after its start, on a crowded machine:

| Setting | Optimized compilations | Optimizing compiler, s | Quick compiler, s | Resident, MB |
|---|--:|--:|--:|--:|
| Trained | 510 | 1.1 | 1.3 | 221 |
| and `AOTCompileEagerly` | 560 | 1.2 | 4.6 | 235 |
| and all classes initialized | 694 | 1.6 | 11.9 | 266 |
| and `SkipTier2IfPossible` | 3,698 | 14.1 | 10.5 | 265 |
| and 1 ms after each class | 4,251 | 13.5 | 3.1 | 269 |

The last row delayed the start by 9 s, so a class now gets 0.45 ms. Then 800 partitions moved from three nodes to three, on five cores, once each. These are the move's first 14 s:

| Targets | Their compilers, s | One target's compilations | Its deoptimizations | Cut over after, s | Worst wait, s |
|---|--:|--:|--:|--:|--:|
| Trained | 12.0 | 4,683 | Not counted | 35 | 10.0 |
| Compiled ahead | 5.2 | 1,204 | At least 126 | 14 | 3.7 |
| and every branch compiled, on all nodes | 3.7 | 729 | 14 | 22 | 2.1 |

The deoptimizations hit the busiest methods, such as the fold and the loop's turn. So nodes with under six cores now compile every branch after all. On 32 cores, the first storm of `stress --scale 0.4`
cost 2.9 s without that and 2.8 s with it. Its cost beside full inlining was not measured. The training also gained storms, scheduled messages and more groups, which was not measured by itself.

| Option | Why not |
|---|---|
| At every start | A restart has no 3 s to spare, and a method that awaits the optimizing compiler is interpreted meanwhile |
| On every new node | An idle one would take a fifth more memory |
| On a thread beside the start | Two threads that initialize classes in different orders can deadlock |
| A rehearsal inside the node | It needs scratch nodes, ports and a load in a production process |

# Training a JVM, and a node's memory

All figures are from a 32-core virtual machine with two to four times as many runnable threads as cores. So they are counts, CPU
times and sizes. Waits varied more between runs than between settings, and show nothing here.

## A target loaded 1,100 classes in its first move

A rehearsal at each start would also compile code, but it would lengthen every restart. JDK 25's ahead-of-time cache is made once,
and holds loaded classes, linked lambdas and method profiles. The JVM records one process, and no one node has both stores and every
role, so `baton train` runs six nodes in one.

1,000 partitions moved from 3 nodes to 3 under 2,000 messages a second, all on 6 cores. CPU is a target's mean, from the move's start
until every partition has cut over. Classes are from `-Xlog:class+load`.

| Targets | Runs | Classes loaded | Protocol loop | Client loops | Optimising compiler | Cut over after |
|---|---|---|---|---|---|---|
| Cold | 3 | 1,127 to 1,183 | 4.5 to 5.3 s | 1.6 to 1.9 s | 3.8 to 4.6 s | 22 to 25 s |
| Trained | 2 | 297 to 298 | 3.0 to 3.2 s | 0.9 to 1.0 s | 5.1 to 5.2 s | 18 s |
| and `AOTCompileEagerly` | 1 | 299 | 2.6 s | 0.8 s | 4.7 s | 17 s |

Trained moves ended sooner, which accounts for some of the CPU saved. The classes that remain are zstd's foreign-function stubs, made
on a store's worker. The compiler has no less to do: it starts sooner. The eager flag was left off, as one run does not settle it.
From its start until its cluster was up, a node used 1.9 s of CPU in place of 4.0.

The cache's folder is named by the contents of the jars and the JDK's release, so that safety does not rest on the JVM's check of
sizes and times. It is not in the tarball, as it suits only one build of the JDK, nor made by `scripts/build`, as it takes 45 s.

The guess was that a cache would make commands start at once. But picocli's class files are too old for it to hold, with or without
linking, and picocli inspected every command at each start. Giving it only the command asked for did more: `baton status` went from
1.2 to 1.5 s of CPU to about 1.0, and to 0.9 with the cache.

## An idle node

One run each, 15 s after the start of three nodes with 2 GB heaps, in MB. The live heap is 13.

| Node | Resident | Anonymous |
|---|---|---|
| Cold | 198 | 172 |
| without huge pages | 176 | 150 |
| with a trimmed native heap and `-Xms16m` | 164 | 138 |
| Trained | 193 | 158 |
| with a trimmed native heap, `-Xms16m`, and the cache not relocated | 169 | 106 |

None reaches 150: the JVM, its classes and its code take over 100. Only the trimming was kept, which left 178 cold and 185 trained.
Huge pages speed up a loaded node, a small first heap would have to grow in the middle of a target's first move, and relocation keeps
the classes' addresses random.

## A producer on a partition

An object and an array of three `long`s for each of five batches took 183 to 196 bytes, with its share of the map. Neighbouring batches
differ by little, so the table now keeps one byte array of differences, and the rules work on a short-lived decoded copy. That takes 79 to 90
bytes. Admitting a batch among 240,000 to 640,000 producers took 0.5 to 1.3 µs before and 0.6 to 1.0 µs after. Both forms gave the same
verdicts and snapshots over two million random batches.

## A restart

A trained node with 1,200 replicas was renewed 3.4 s after its start. `scripts/measure restart` also waits for history to be checked
and released, which came at 6.5 s trained (15 s in another run, on a busier machine) and 7.4 s cold.

# What did not make the protocol loop faster

## The problem

After [a record was encoded once](encode-once.md), the protocol loop still took about 27 µs for each message that its node led, on a 32-core machine. On the 8-core virtual machines of
[`tenth`](tenth-on-real-machines.md) it was 60 to 70% busy at 10,000 led messages a second, 65 to 85% at 15,000 and 83 to 95% at 25,000, which is a Northwind node's share.
So it is the limit there. No frame has over 4% of its time. The top ones are a hash lookup, an array copy, and the first read of a received message.

Those machines have next to no third-level cache. A chain of dependent loads takes 5 to 10 ns a step within 512 KB, and 155 to 220 ns from 4 MB up. Independent loads overlap well, 16 to 32 at a time.
A node has 1,200 replicas, and touches each about every 25 ms, so every object on a message's path is cold.

## What was tried

All on the six source nodes of `tenth`. Machines differ by more than any of these gains, so prefetching was switched on and off each second inside one process, and the collectors are compared by the
protocol loop's CPU over the client loops'.

| Change | The guess | Result |
|---|---|---|
| A beat of 4 ms in place of 1 | Larger turns share their system calls and warm code | No change on the protocol loop |
| Fetch answers spaced by 25 ms in place of 8 | Fewer fetches | No change on the protocol loop. The client loops saved 11% |
| Touch the objects of all of a turn's replicas first: "Prefetch a batch's objects by walking them", then "Prefetch a replica's objects from one flat array" | The misses would overlap | 0.985 to 1.027 of the CPU without it. Not kept |
| The parallel collector | G1's write barrier fences wait for cold stores | 1.39 and 1.14, against G1's 1.34 and 1.43. Pauses of 8 to 11 ms, against 19 to 28 |
| ZGC | The same | 1.36 and 1.46 |

The collectors ran at 60,000 messages a second, on two nodes each, for 15 s. G1 stays, as the parallel collector's rare full collection stops the node for as long as its live heap takes.

Why prefetching gained nothing was not found. The code itself may be what misses: a turn runs through more of it than a core's own caches hold.

## What is left

Several data loops on a node, each with its share of the replicas and a connection of its own to each peer. That would not lower the cost of a message, but these nodes use about 2 of their 8 cores.

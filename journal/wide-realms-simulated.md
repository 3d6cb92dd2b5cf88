# Wide realms, simulated

These figures are of release 0.1.0, and come from the [simulator](../docs/testing.md#wide-runs), which runs the production core and storage for every node.

```sh
scripts/simulate wide --old 60 --new 90 --partitions 24000                                # 2 minutes, 5 GB of heap
scripts/simulate wide --old 60 --new 90 --partitions 100000 --pace 2000                   # 8 minutes, 14 GB
JDK_JAVA_OPTIONS=-Xmx20g scripts/simulate wide --old 400 --new 600 --partitions 24000     # 17 minutes
```

Counts and simulated times do not depend on the machine. A hop takes 0.2 to 0.4 ms, or 1 to 2 ms between the clusters, a disk 0.3
to 0.6 ms, and computing no time. There is no client load. Traffic is what a node sends and receives together. An ordinary node is the median
of the target's. CPU is real time on one thread of a busy AMD EPYC, from one run, and leaves out sockets, encoding and the collector.

| Nodes | 60 to 90 | 400 to 600 | 60 to 90 |
|---|--:|--:|--:|
| Partitions | 24,000 | 24,000 | 100,000 |
| Handoffs a second | 400 | 400 | 2,000 |
| **Simulated time** | | | |
| Both clusters start, one after the other | 1.5 s | 1.5 s | 1.5 s |
| Create the partitions, 1,000 at a time | 0.7 s | 0.7 s | 2.6 s |
| The slowest of those topics | 26 ms | 26 ms | 26 ms |
| Every node has the catalog after its relay loses power in mid-change | 565 ms | 570 ms | 569 ms |
| `move start` | 13 ms | 13 ms | 13 ms |
| Move and release all | 72 s | 72 s | 66 s |
| A new leg's route reaches every node, worst of 200 | 13 ms | 13 ms | 13 ms |
| Every node knows all new leaders: after a kill | 16 ms | 16 ms | 16 ms |
| After a power loss | 481 ms | 588 ms | 627 ms |
| After the control leader's power loss | 644 ms | 584 ms | 601 ms |
| All replicas are replaced, worst of those three | 5.1 s | 4.0 s | 10 s |
| **The busiest [relay](../docs/architecture.md#relays) or leader sends**, in bytes / envelopes | | | |
| The catalog, while the partitions are created | 23 MB / 541 | 24 MB / 538 | 98 MB / 2,137 |
| The catalog, after its relay is lost. No node needs a snapshot | 1.7 kB / 24 | 5.5 kB / 19 | 1.7 kB / 24 |
| The source's control, with its floors, in the whole move | 11 MB / 176,000 | 12 MB / 174,000 | 38 MB / 492,000 |
| **An ordinary node**, idle / in the move | | | |
| Links that are not resting | 6 / 10 | 6 / 8 | 6 / 11 |
| Envelopes a second | 164 / 1,582 | 534 / 1,331 | 164 / 5,926 |
| kB a second | 10 / 239 | 32 / 219 | 10 / 1,015 |
| CPU, ms a second | 0.4 / 5.8 | 2.6 / 7.5 | 0.4 / 28 |
| **The target's control leader**, idle / in the move | | | |
| Links that are not resting | 149 | 999 | 149 |
| Envelopes a second | 2,492 / 4,645 | 16,710 / 18,526 | 2,492 / 10,152 |
| kB a second | 149 / 440 | 1,012 / 1,284 | 149 / 1,345 |
| CPU, ms a second | 2.8 / 40 | 33 / 96 | 2.3 / 84 |
| Longest task in the move | 9 ms | 25 ms | 19 ms |
| **The source's control leader**, in the move | | | |
| Envelopes a second | 8,041 | 21,897 | 19,309 |
| kB a second | 867 | 1,723 | 2,775 |
| CPU, ms a second | 116 | 172 | 193 |
| Longest task | 6 ms | 7 ms | 16 ms |

1,000 nodes with 100,000 partitions have not been simulated. Every simulated node keeps its own table of routes and its own journal of the
catalog, which would take about 40 GB in one process.

## Details that the manual leaves out

These are as of 0.11.0.

### What grows

| Cost | Grows with |
|---|---|
| A node's idle traffic | Its neighbours, plus one heartbeat each way with every other node every 4 to 5 s |
| A node's traffic in a move | The pace, since it hears of every handoff. Not the number of nodes |
| A node's connections | The nodes of the realm |
| A node's memory for routes and floors | The partitions of the realm |
| A control leader's traffic | The nodes, as it watches them all. On the source, also the pace, as it sends every floor to its members and 8 branches |
| A controller's round | The partitions. Rounds are rarer in proportion, so repair starts later, and its node leads less |
| A change to the catalog | The depth of the tree, so the logarithm of the nodes. Changes that follow each other take about 25 ms each |
| `move plan` and `move start` | The nodes and partitions, as the asked node counts them, in slices. It waits at most 1 s for the nodes' counts |
| Creating partitions | The partitions: about 1 kB each from the busiest sender, at 150 nodes as at 1,000. The tree of relays has not run on 1,000 real nodes |
| A node's wait before it serves | The partitions, 1 s for 100,000, while its links bring their routes |
| Placing a partition | The nodes of the cluster |
| A `Metadata` answer | The serving nodes, all of which it lists, and the partitions that were asked for |

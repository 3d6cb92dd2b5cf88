# Placing by bytes

**Problem.** Seats were counted, and a dead node's were all handed over within seconds, before any disk could show it. On real nodes:

| Case | Before | After |
|---|---|---|
| One of 6 nodes dies, with disks half full | Its zone-mate filled up, and 24 of 24 partitions refused writes | It takes 5 of the 12 seats. No write fails, and `status` says why 7 partitions stay degraded |
| One of 21 dies, with disks 60% full | Two nodes took 90 and 100 seats and became full. 789 of 2,100 partitions refused writes | The six of its zone take 48 to 53 each, and end at 281 to 284 MB |
| A partition is larger than any target disk | The plan said "disk ok", and the move stuck | The plan is blocked, and names it |

## Where sizes come from

| Option | Verdict |
|---|---|
| In the route, logged at each change of an eighth | Not built. Each change goes to every node: 100,000 routes to 1,000 nodes are some 20 GB, and a growing partition changes dozens of times. It also needs a feature level |
| In the node's state | Every envelope carries that |
| **The controller asks each node** | Chosen (`DiskPoller`). About ten bytes a replica, every 2 to 30 s by the realm's size. Commands ask for themselves. Nothing is stored |

Every replica reports, and not just the leader: a controller often dies with the leaders whose sizes its successor needs.

**Copies still to come.** Subtracting "missing bytes" from "free bytes" races with plans and copies. A node reports its free and its stored bytes together instead, which gives
what *else* is on the disk. Adding the full size of every partition that a route puts there gives the outcome, however far the copies have come (`DiskLedger`).

**Growth.** The size that retention will reach is no use: an hour into a week's retention it is 168 times the present one, and no repair would ever fit. The margin is an hour's writes, as far as
retention keeps them, held between a sixteenth and a quarter of the size. It decides only what fits. Balancing goes by present bytes, or every burst would move terabytes.
There is no margin in percent of the disk, since nodes that share a nearly full disk with others would then place nothing.

**Compression.** Bytes to come count as uncompressed, and placement goes on in steps as room appears. Only the check of a decommission assumes the cluster's ratio, as it has no `--accept`.

## One measure for seats and bytes

`Loads` is the growth of a sum of squares of both, with bytes weighing 16 times as much for a partition of mean size. By arithmetic, with equal partitions on disks of 1 and 2, a weight of 4 leaves the
small disk at 1.09 times the mean and 16 at 1.03. Bytes fade out below 1% of a disk, or 1 GiB, so empty realms are placed as before.

Distance in the ring used to outweigh any load. Now a stranger gets a seat once the neighbours have 3% more. A move places its large partitions first, but moves them in their usual turn
(`Reservations`): the largest are the busiest, and [cold nodes](busy-loops-and-cold-targets.md) should not get them first.

On paper, with 800 seats and 2.7 TB a node, and Zipf sizes (`PlacementByBytesTest`, with 3 seeds on equal disks and 2 on disks of 4 and 6 TB):

| Nodes, disks | Fullest over mean after the move | Peers | Fullest over its zone's mean after a lost node | Peers |
|---|--:|--:|--:|--:|
| 30, equal | 1.005 to 1.013 | 4.0 | 1.024 to 1.042 | 5.2 |
| 30, unequal | 1.011 to 1.016 | 5.2 | 1.013 to 1.036 | 6.1 |
| 90, equal | 1.012 to 1.015 | 4.0 | **1.096 to 1.109** | 5.2 |
| 90, unequal | 1.022 to 1.023 | 5.1 | 1.040 to 1.042 | 6.2 |

The bold figures are before any balancing. A lost partition of a seventh of a node has to go somewhere whole, and the balancer then moves small ones off that node.

## Relief

Balancing by the disk's own free space fails where nodes share a file system, as all then look alike. Balancing by Baton's bytes alone misses other programs' files. So there are two rules: shares of Baton's bytes are kept
within 6%, and a disk that is filling up gives seats to one that is five points emptier. Balancing may not undo that. Stuck copies no longer use up the 16 that may run at once.

## What it costs

`scripts/simulate wide --old 60 --new 90 --partitions 24000`, once before and once after, with empty partitions. Other changes lie between the two builds too.

| | Before | After |
|---|--:|--:|
| The move | 54 s | 54 s |
| The target's controller in it: CPU ms/s, longest task in ms | 72, 15 | 74, 18 |
| A median target node in it: envelopes/s, links awake | 1,623, 15 | 1,723, 21 |
| Three repairs | 4.8 to 5.0 s | 4.8 to 5.8 s |

The rise in links that are awake is not traced. Placing one partition on 600 nodes took 0.5 ms of CPU on a crowded machine, in the worst case, where no node can be ruled out by its load.
So a plan tries only the largest 600,000 / nodes partitions, and checks the total for the rest.

## On small real disks

21 nodes moved onto 18 `packs` disks of two sizes, with one-record batches that do not compress, Zipf sizes and two retentions. They shared four cores with other work.

| Disks | Mean fill after the move | Fullest over its zone's mean | Then |
|---|--:|--:|---|
| 250 and 350 MB | 41%, as the starved writer fell behind | 1.069 | Stopped |
| 150 and 210 MB | 75%, where 70% was meant | 1.026 | **Writes were refused** |

On such disks the reserve is a fifth, so 75% is the low mark. Nodes of all zones reached it together, and the first was full within seconds of the loss of a node. Retention kept 58%; the rest was the journal, whole chunks and dead space.
A run at 70% has not been made.

## Not solved

- New topics, standbys, `recover` and `abandon` still go by count. A copy stops at a low disk, and the balancer then moves the seat.
- Nodes that share a file system each count all its free space.

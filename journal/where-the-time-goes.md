# Where the time goes

**Question.** Flow control and the data path are about to be redesigned. Every large run so far kept only its waits, so nobody knows what the machines did meanwhile.
In a move of Northwind, how much of the time do nodes compute, send, write or wait, and for what? How long is each phase's tail, and why are its last nodes last?

One machine cannot say. It has no network, and 150 nodes do not fit in its cores. A tenth (6 nodes to 9) has a node's true load, and proves the scripts.
Only the full size has the realm's counts, and enough machines for a tail.

**Answer.** A move at the full rate does not start, because the sources' protocol loops are full. At 600,000 a second it takes 15 times its limit, while most cores idle: it waits for its own pace.

## Method

`baton fleet run` with `--steps control,move`, one run each, on the last release's data path and flow control. Sixty `segments` nodes of 5 cores move to ninety `packs` nodes of 4, on AMD EPYC virtual machines whose packets pass through a tunnel in software.
There are 24,000 partitions, 40,000 producers and 9,000 groups, on 75 load hosts of 4 cores (40 at 600,000), with a retry storm in each step that got far enough. Retention is 100 or 120 s, so the history is 95 GB and not 80 TB.
Each node was sampled each second: its threads' times from `/proc/PID/task/*/schedstat`, its host's from `/proc/stat`, and its metrics. Shares are means over the nodes. The three runs took 250 core-hours.

## The table

| | 1,500,000 a second | 600,000 a second |
|---|---|---|
| **The move took** | **No end: 27 of 24,033 partitions in 70 s** | **Over 270 s.** Our limit stopped it with 8 left |
| The limit | About 40 s | About 18 s |
| Half, 90% and all of the partitions had changed cluster | Never | 66, 159 and over 270 s. All but the group shards: 249 s |
| Half, 90% and all of the sources led nothing | Never | 246, 249 and 249 s |
| Half, 90% and all of the targets had their leads | Never | 240, 246 and 261 s |
| Half, 90% and all of the targets had all history | Never | 247, 248 and over 270 s |
| A write's p50, p99 and longest | 0.36, 33 and 56 s. Before the disks filled, the longest was 20 s | 0.056, 1.4 and 31 s |
| Its limit: the linger, two round trips and a sync | About 0.012 s | The same |
| Mean wait from a write's arrival at the protocol loop | 226 ms | 25 ms |
| Elections with no fault, in the control and in the move | 807 and 2,854 | 0 and about 800 |
| **Measured over** | the move's first 45 s: source, target | its first 246 s: source, target |
| The protocol loop computes | 55%, 7% | 29%, 33% |
| It is in the kernel, mostly sending | 9%, 2% | 9%, 8% |
| It can run, and **waits for a core** | **28%**, 0% | 9%, **24%** |
| It sleeps, with nothing to do | **8%**, 91% | 52%, 34% |
| The host's cores: the node computes | 28%, 3% | 12%, 19% |
| The node's loops are in the kernel | 6%, 1% | 4%, 5% |
| Other work, which is the tunnel | **38%**, 5% | 23%, 31% |
| Stolen by the machine's host | 6%, 4% | 11%, 10% |
| Idle | 21%, 87% | 51%, 36% |
| The journal is writing or syncing | 43%, 4% | 46%, 44% |
| Written, of a disk's 240 MB/s | 133, 0 | 19, 46 |
| TCP segments a second, in and out | 246,000, 6,000 | 93,000, 104,000 |
| **Why the last were last** | All waited for the move's gate, which stays shut while the sources' writes wait | They waited for others: see below |

**The limit.** At 600,000 the targets copied 145 GB, which is 1.6 GB each. These machines have taken in 90 to 110 MB/s, so that needs 18 s. Their disks would need 8 s, and the handoffs' 6 ms of CPU about 2 s.
At 1,500,000 there is twice as much history. Neither limit allows for the live traffic, so both are too low by a fraction.

## What the move waited for, at 600,000

No source finished early, since handoffs are dealt evenly. So machines have almost no tail, and the partitions have a long one: the last tenth took 41% of the time. No node was short of work or of disk.

| Seconds | Handoffs a second | Why |
|---|--:|---|
| 0 to 20 | 25, rising | The pace starts gently, and `move start` itself took 6 s |
| 20 to 60 | 210 to 320 | Its best. The full pace would be 720 |
| 60 to 80 | 0 for about 10 s | The gate took clients for stranded. Nothing kept them from the target |
| 80 to 170 | 200, falling to 34 | Not traced. The pace falls while any node is congested or its writes wait |
| 170 to 200 | 0 | Stranded clients again |
| 200 to 250 | 25 to 44 | It starts gently again after each stop, and never sped up |
| 250 to over 270 | 1 | The 32 group shards, each of which counts as 94 handoffs |

The long waits follow stolen CPU. In the 10% of node-seconds in which a host lost over a quarter of its cores, the mean write wait was 40 ms at the median and 333 ms at p99. In the others it was 16 and 56 ms.
Elections came in three bursts, at about 25, 95 and 165 s, each with verdicts that a node was slow. The three longest writes were all sent from a load host that had lost 34% of its cores, so the 31 s are partly the load's own.

## What is full at 1,500,000

- **Sixty nodes did acknowledge 1.44 to 1.51 million messages a second for 80 s**, with worst waits of 10 to 18 s. Earlier entries say that they cannot carry it. They can, but with no room left, and hundreds of elections each 10 s.
- **The protocol loop is the short resource, and 28% of its time goes to waiting for a core, on hosts that are a fifth idle.** It shares five cores with the tunnel, two client loops and the store's threads, at equal priority.
  A tenth showed the same: 27% waiting, 3% asleep. Even a target with 36% of its cores idle waits 24%. Running the loop at a higher priority than the rest could give it up to 40% more time. That has not been tried.
- The tunnel takes more CPU than the node does, so each packet saved is worth more here than any code on the loop.
- The store's threads take 0.35 to 0.5 of a core, and a source reads 16 to 23 MB/s from its disk though its memory is free. The reads were [most likely the copies of checkpoints](written-bytes.md#the-bytes).
- **The gate that protects live writes keeps the move from relieving them.** Ninety targets stood 87% idle. Meanwhile elections piled leaders up, from 405 on a node to 580 before the disks filled.

## A tenth

Six nodes to nine at 150,000 a second, on the same machines, with 8 load hosts. The control's worst wait was 6.7 s, and the move's 35 s. All partitions had changed cluster after about 145 s, and our limit of 150 s stopped the copy.
The 35 s were at node 1001, which had been given up to 486 leads. Its writes queued at the producers, while its mean wait at the loop was 149 ms: a node does not see most of its clients' waiting. No message was lost, doubled or reordered.

## Our own mistakes

- **Neither large run was checked to its end.** No check had failed by then, in 210 and 217 million messages. At 1,500,000 the backlog could not drain. At 600,000 our own script killed the nodes as soon as their `fleet run` returned,
  before the load had drained. That command now waits until its nodes have no clients.
- At the full share, 100 s of retention filled the sources' 8 GB disks, 47 s into the move. Everything after that is left out of the shares, but is in the percentiles. The tenth's disks filled too, 30 s after its long wait began. Use 60 s.
- A limit of 270 s was about 10 s too short, so `retire` was not reached.
- Scraping each node every second cost 3% of its loop at 24,000 partitions, as each scrape looked at them all. Before the large runs that was cut to about 1%.

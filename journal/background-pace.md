# Background work takes what is spare

**Problem.** Copies, checks, scrubs, merges and compaction share a disk, cores and links with live writes. Where one of those was short, writes waited 30 to 50 s.
The [first pacer](#the-first-pacer) judged by the waits of writes at its own node. It missed those in producers, on a link and at other nodes on the same disk, and never fell below 50 MB/s.

## The design

**One rule** (`SpareRate`). While a queue stands and does not shrink, the rate falls by 15 to 50%, once in each delay of the feedback. Otherwise it rises, and the faster the longer there has been none.
Every change is by a factor, so thirty copiers yield as one does. The floor is 5% of the live rate, or of the most background work that was carried for 10 s.

| Queue | Measured as | Short at |
|---|---|---|
| Loop | Its share of time with work, and the lateness of its timers | Always busy, or 10 ms late beyond its own turns |
| Disk | The share of the last 4 s in which the store wrote, and in which syncs were 25 ms late; any backlog | 85%; 60%; 5% |
| A node's own link | The least delay above the minimum, among the round trips to its cluster | 25 ms |
| The way to a cluster | The median of that delay on the way from the holders, less both ends' own | 25 ms, or 12 ms between regions |

The first three are a node's `Room`. Disk and link drive one rate for all its background work. The loop drives another for what passes it: 1 to 2 ms for a megabyte that is stored, against 0.1 for one that is served.
The reader keeps one more for each way (`CopyLinks`).
The holder serves from its own rate. It gives smaller answers while many wait, so none times out, and a reader asks no more of a holder that is a second late.

- **The minimum** of a wait rises only after 10 s of waits that are steady and above the limit. A queue is not steady, and background work keeps none that long (`QueueDelay`).
- **A node with no live writes** yields only to its link, and to live writes on its host.
- **A pause** stops a move's copies, unless a holder is down or being drained. Without that, a decommission waited for ever.
- **The last copy** waits for nothing. Any other repair goes ahead of a move's copies, within the same rate and `--copy-rate`.
- **Consumers a minute behind** have the node's live rate as their floor. At 5% they would fall further behind, until retention took their records.
- **Merges** put off at most 64 MB/s of what they need, as unmerged runs fill the heap.

| Other ways | Why not |
|---|---|
| One-way delay alone, as LEDBAT has | Clocks drift, so it counts only up to the round trip's |
| The round trip alone | A hold fills the way back. With live writes at half of the link, no partition was held after 107 s, against 19 of 24 after 59 s |
| A minimum that expires | A full link would become its own minimum, and the copy would return at full speed |
| A window of bytes in flight | Its least is one batch of a megabyte, which is far above the floor of a narrow link |
| A rate for each holder | The floors of all pairs would add up to half of a link |

## What each step gained

In the [model](a-model-of-load.md), with one seed unless two are given. "Disks" is `disk-90 --disk 70` on three nodes and four, for 150 s of a move of 1,200 partitions, beside the credits and the queue of handoffs.

| Step | Run | Before | After |
|---|---|---|---|
| The rule | `narrow-link`: worst wait | 43 s | 0.8 s |
| The store's share of time | `shared-disk`: the copies' part of the full disk | 28 to 45% | 4 to 12%, after a first 35% |
| No fall while the queue shrinks | `BackgroundPacerTest`: use of a free resource | 60% | 79 to 80% |
| Late syncs as a share of time, and one writer while they are late | Disks: partitions moved; worst wait | 600; 3.4 s | 960; 0.8 s |
| That one writer alone, once the store gave way to the journal | Disks: worst wait | 3.0, 3.8 s | 2.2, 1.0 s |
| Half as fast a rise beside live writes | Disks: partitions moved; worst wait | 880, 1,000; 2.2, 1.0 s | 840, 940; 0.8, 0.8 s |
| A rate of its own for the loop | `tenth --history 3000`: partitions moved in 40 s; worst write | 40; 1.25 s | 2,210; 1.27 s |

0.9.0 moved 1,180 there, with a worst wait of 2.5 s and five false verdicts. So a move on short disks is a quarter slower now.

On real processes, 80 ms apart, with librdkafka beside the source. Each is one run on four cores of a machine that was far overloaded. With no copy, in the hold, the worst write took 0.7 to 2.2 s.

| Link; live writes | Build | Worst write | The move |
|---|---|--:|--:|
| 20 Mbit/s; a sixth | 0.8.0 | 38, 50 s | 90, 95 s |
| | The rule | 3.5 s | 116 s |
| | A large batch is sent at the reader's rate | 2.3 s | 116 s |
| | Half the limit between regions | 1.8 s | 132 s |
| | All of it | 1.9 s | 136 s |
| | The same beside a second realm and two simulations, with nodes found short of CPU | **3.9 s** | 184 s |
| 200 Mbit/s; a sixth | 0.8.0 | 21 s | 36 s |
| | Up to the half limit | 1.4 s | 68 s, of which 37 for paced handoffs |

A pause took the link from 1.6 MB/s to the 0.4 of the live writes. That run shared its cores too, and a write waited 5.7 s. A source was found short of CPU in it.

In the model, with the credits and the queue, and before the loop had its own rate:

| Scenario | Worst wait in 0.9.0, s | Now | The move |
|---|--:|--:|---|
| `narrow-link`, with 40 MB of history, at 30, 80 and 150 ms | 43 at 80 ms, with 150 MB | 0.4, 0.6, 0.8 | 32, 35 and 54 s |
| The same at 80 ms, with live writes at half of the link | | **14** | Not ended after 80 s |
| `disk-90` | 3.0 | 0.9 | Half done after 70 s |
| `packets-90`, in its storm | 4.9 | **4.2** | Ended within 90 s |
| `kills` | 10.3 | 1.2 | 44% done after 60 s |
| `shared-disk`, on two builds | 14.4 | 2.1, **3.2** | 16% done after 50 s; 6% after 40 s |

On the last build `shared-disk` waited 1.1 s with 15% done after 40 s, and `kills` 1.3 s with 57% after 60 s. `packets-90` waits 4.4 s with no move too.
In the 3.2 s of `shared-disk`, former members had 18% of the disk, and copies next to nothing. At half of the link, the hold and the consumers want more than the way back carries.
The standbys fall behind there, and what was then sent to them delayed deliveries, until [they too kept to a rate](regions.md).

A plain copy of 800 MB with no load, on the same four cores, ran at 75 and 64 MB/s a node to `packs`, and 164 and 131 back. One run of 0.9.0 had 73 and 151.

## Wrong guesses

- **That a full link has a long queue.** Behind a shaper on the sender's own host, TCP keeps it at 10 to 35 ms. The link was full while the rate still rose.
- **That a late sync is a queue.** A store writes its buffer in a burst at any rate. Each burst threw the copy to its floor, and with a slower rise no partition was released in 150 s.
- **That one rate would do for all of a node.** On real machines, loops that were 55 to 80% busy and waited for cores held a whole realm's copy at 46 MB/s, with disks half idle. Serving hardly uses the loop.
- **That the backlog would warn in time.** On a shared disk it came five seconds late, and went from 0.2 to 0.8 in one.
- **That the floor could follow the most that a node ever carried.** A burst of live writes on a free disk then gave six sources 30% of a shared one.

**Not shown:** that live p99 in a copy stays within twice the control's. The model leaves out reads from disk, so the pace of consumers and of serving is tested only by itself.

## The first pacer

All nodes rested in the same second of every ten, and compared their writes' waits with that. It cost up to a tenth of the rate, and its aim of a p99 within twice the control's was not met:
50 ms became 59 and 164 in copies, and 16 became 103 in a refill. Commit 72e12da5 has it.

### The minimum was too much for a full network

[Six real sources](tenth-on-real-machines.md#after-the-changes-to-elections) sent 50 to 70 MB/s each, with writes waiting over a second. When their move began, four of them sent 97 to 121 MB/s, and the next storm cost 6.6 s.
The pace had worked as designed: it stood at its minimum of 50 MB/s.

| Option | Verdict |
|---|---|
| A lower minimum for all work | Not built. Repairs and compaction must not crawl on a node that is always busy |
| A lower one for serving a move | Not built. Many readers' requests would queue at the holder, time out, and go by the link unpaced |
| **The reader holds back copies that are not urgent, while either end is nearly full and its writes wait 500 ms** | Chosen then. It needs no new message |

A congested node then copied about 10 MB/s at most.

### What a new timer found

A timer of the pacer's own shifted the simulator's draws, and three stories failed. The pacer now shares the probes' timer.

| Story | On other seeds | Outcome |
|---|---|---|
| A leader's disk fills to its last byte | 3 of 20 failed, before this change too | A bug. That member's write share of one byte made the partition refuse every batch. It now sets none |
| A full leader with a hole, and a new disk | 9 of 20 failed before this change | The story also dropped the seal that seats the new disk. It now drops only a handover |
| A node that loses a tenth of its packets gives up its leads in 2 s | None of 80 failed | It took 2.1 s, of which 1.7 to find it slow. Not fixed |

## Details that the manual leaves out

These are as of 0.11.0.

### When a resource is short

Copies of history, their checks, scrubs, `verify`, compaction, merges of packs and deletions of large files share what a node has to spare. That rate falls while a queue stands, and rises while none does.
It needs no setting. A copy needs room at both ends, and on the way between them. It also yields to waiting writes on nodes with the same `host` or address. A node with no live writes yields only to those nodes and its link.

| Resource | It is short when |
|---|---|
| Loop | The protocol loop always has work, or waits for a core. That slows only the storing of copies and compaction, down to 25 MB/s, which is about 5% of the loop |
| Disk | Over a few seconds, most syncs take 25 ms longer than the quickest, or the store writes 85% of the time beside live writes. Or the store falls behind |
| Link | Messages take 25 ms longer than the quickest, or 12 ms between regions, whoever fills the link |

A resource that stays short still gives background work 5% of what it carries, so moves and repairs end. Consumers that are over a minute behind yield too, but together may always read as fast as the node writes. These do not wait for room:

- History that is down to its last live copy. It still keeps within [`--link-rate`](../docs/migration.md#regions).
- Merges and deletions on a disk that is nearly full, and merges that are far behind.

# An overloaded realm must not react

## The problem

`scripts/measure stress` never finished. A store fell behind, its journal withheld every answer, and that passed for a dead disk. The node stood aside,
hung up on its clients and lost its leaders. Its heirs filled up and were judged in turn. Verdicts, hang-ups, standing aside, hedged commits and failovers
each had thresholds of their own, and only two of them asked whether anyone else had room, and then only in CPU.

## What was built

| Part | Rule |
|---|---|
| `Headroom` | The free percentage of a node's CPU, disk, link and connections, from the state in every envelope |
| `ReactionBudget` | A reaction needs most of the heirs not to have been full for a second, and their connections to fit. A node that serves nobody is rescued even by full heirs, one at a time |
| `Evidence` | A wait counts beyond 120 ms divided by the square of the peer's free CPU. That replaces six classes of peer |
| `WritePace` | From a backlog of a quarter, the port's rate of writes halves ten times on the way to the limit. [Credit](credit.md) has replaced it |
| Failover | A full peer among full nodes may be silent three times as long. A campaign waits for two round trips and syncs more before it is given up |
| `LeaderOffload` | A part goes only where the scarcest resource has room. A giver that waits for a CPU gives what it cannot carry in one part |
| The accept loop | A thread of its own |

It is one model, but it is no smaller: 15 classes with 55 named constants became 16 with 51. Probation, the throttle, flapping links and the starved node's
report in mid-turn had each been found on real machines, and stayed.

## Options that were not built

| Option | Why not |
|---|---|
| Narrow the window of unanswered writes with the backlog | At 3 ms a write, a window of 64 still passes 21,000 a second. Writes that await a leader would also fill it |
| Push back by the round trip too | After one pause of 2 s, the port would be slowest just when the node must catch up |
| No verdict at all while heirs are full | A storm fills them, and a starved node would then keep its clients throughout |
| Heartbeats from another thread | A link's envelopes are numbered on the protocol loop, and a loop that hangs would stay up |
| A listening socket for each client loop | The fence against late commits needs one order of accepts |
| More peers for each node, for more heirs | Not measured |

## In the simulator

Its nodes now have finite CPUs, disks and network cards. In `OverloadStoriesTest`, six nodes get ten times their load, and take turns at being the worst off.
The first form of those stories failed on the code before this change, with up to 780 looks at a slow node, 489 at one that hung up, and 594 at a lost link.
That form gave one node a quarter of the others' share from the start, which also earns a true verdict. The present form overloads all first, and was not run on the old code.
Disks that all stalled for 4.5 s took every node off its links.

## On real processes

Each row is one run, on a 32-core AMD EPYC virtual machine. The store's [own changes](store-back-pressure.md) and the move's pace changed at the same time,
so no row shows what the budget gained by itself.

Four cores for the servers and one for the load, with other work on the machine:

| Job | Build | Worst wait, s | Reactions |
|---|---|--:|---|
| `stress --scale 0.12`, 4 nodes to 4 | Level 5 | 54 | 3 stood aside, verdicts for disk and CPU; 2,884 client errors |
| The same | With the budget | 17.9 | None, and no election; 106 client errors |
| `recover-disk --scale 0.02 --rate 3000`, 3 nodes on two cores | With the budget | 19.2 | None. Recovered 1 s after the backlog could have been served |
| `recover-packets`, the same | With the budget | 12.2 | The same |
| `recover-cpu`, the same, at a load average of 100 | With everything | 29.1 | No verdict and no lost link, but 7,226 hang-ups. Waits were back to 0.5 s about 5 s after its end |
| `slow-link --scale 0.02 --rate 2000`, 4 nodes to 3 | With the budget | 7.9; 22.8 | In the second, the verdict took 12 s |
| The same | Rescue for links and disks too | 10.8 | The verdict took 1.3 s |
| `slow-cpu` and `slow-disk`, the same | The same | 6.7; 6.0 | The starved node read its verdict 4 s late |

All 32 cores and nothing else, 6 nodes to 9, with everything above:

| Job | Worst wait, s | What it was |
|---|--:|---|
| `stress --scale 0.4` | 11.8 | One verdict on a disk and its 256 elections, not traced. The first storm cost 4.6 s. The move ended after 85 s |
| The same with no client loops | 19.5 | No reaction. Requests queued at node 1001 after the first storm |
| `slow-cpu --scale 0.1 --rate 60000` | 4.7 | 2.5 s at the starved node, and 2 s for Metadata |
| `slow-disk`, the same | 6.9 | The slow disk cost 3.3 s. The rest came 20 s later, in a queue at a target |

So the realm no longer collapses, but all four miss the 3 s.

`scripts/faults slow-nodes` ran on both builds at once, on five cores at a load average of over 100. Level 5 relieved the CPU, the disk and the lossy link after
3.0, 3.6 and 25.9 s, and this build after 3.5, 3.4 and 26.8 s. On a quieter machine an earlier form of it took 1.9, 1.9 and 4.6 s.

The accept loop by itself: 12,000 connections at once to one node, each with ApiVersions and three Metadata. The figures are the last seven of twelve storms.

| Node | Before, ms | After, ms |
|---|---|---|
| Two cores, no client loop | 1,418 (1,282 to 1,529) | 788 (768 to 881) |
| Three cores, two client loops | 582 (464 to 678) | 461 (403 to 504) |

The default of client loops went from a quarter of the cores to half, which differs only from 6 to 15 cores. That was not measured.

## Six runs under storms

Commit fecd97ab, trained, on an otherwise idle 32-core AMD EPYC virtual machine, with [these commands](figures-of-earlier-releases.md#moves-under-storms). The rows are in the order of the runs.
Every run moved all its partitions, with no violation or rebalance. Sources are numbered from 1001 and targets from 2001.

| Options of `stress` | Worst wait, ms | Slowest write's trail, ms | Released after, s | Client errors | Hang-ups | Elections | Stolen CPU, s |
|---|--:|---|--:|--:|--:|--:|--:|
| `--scale 0.4` | 8,845 | `8832 ms at 11.5 s: in_flight 1001 4537, window 1003 1727, in_flight 1003 2562` | 68.7 | 247 | 37,656 | 462 | 41 |
| `--scale 0.1 --rate 60000` | 3,206 | `2724 ms at 2.5 s: queued 1005 1715 x2, in_flight 1005 659, back_off NETWORK_EXCEPTION 188, in_flight 2002 161` | 24.8 | 60 | 17,480 | 0 | 21 |
| `--scale 0.4` | 3,769 | `3764 ms at 2.4 s: queued 1006 3358, in_flight 1006 406` | 52.4 | 233 | 55,974 | 0 | 3 |
| `--scale 0.4` | 3,218 | `3218 ms at 3.1 s: queued 1003 2456 x2, in_flight 1003 615` | 47.4 | 232 | 56,699 | 0 | 0 |
| `--scale 0.1 --rate 150000` | 106,163 | `106162 ms at 28.5 s: queued 1002 98215, in_flight 2004 7947` | 111.6 | 2,732 | 18,061 | 0 | 1 |
| `--scale 0.4`, [every branch compiled](compilers-in-a-move.md#every-branch-again) | 3,266 | `3266 ms at 3.4 s: queued 1001 2167 x2, in_flight 1001 739 x2, connect 2006 191` | 54.3 | 229 | 37,981 | 0 | 0 |

- All six miss the 3 s. The bench passed the run at 60,000, whose writes waited under 3 s, but a delivery took 3.2 s. Commit 1e013a32 had waited 0.99 s in that job.
  It was not run again here, so how much of that is the build and how much the machine is not known.
- In the four runs of 3.2 to 3.8 s, the slowest write was sent in the first 4 s and spent most of its time queued for one source. No later wait in those at scale 0.4 reached 2 s.
- The run of 8.8 s had the only elections and the most stolen CPU. Their cause was not traced. Its first seconds had a wait of 4.4 s too.
- At 150,000 the load itself sent up to 63 s late, and 6,095 requests timed out. The source was retired after 125 s, and the job's steps had not ended at its limit of 130 s.
- The errors were all of commits, and nearly all `NotCoordinatorException`, except at 150,000: there 2,240 commits failed with `NetworkException`, and 30 of the audit's calls timed out.

## Five more runs under storms

Commit 83e1ce62, with the same commands on another machine of that kind, in this order.

| Options of `stress` | Worst wait, ms | Slowest write's trail, ms | Cut over and released after, s | Hang-ups | Elections |
|---|--:|---|---|--:|--:|
| `--scale 0.4` | 3,866 | `3818 ms at 8.7 s: window 1006 3137, in_flight 1006 675` | 71.9, 75.3 | 37,695 | 0 |
| `--scale 0.1 --rate 60000` | 8,255 | `6472 ms at 27.6 s: window 2005 2703, in_flight 2005 3764` | 19.9, 44.5 | 11,342 | 0 |
| `--scale 0.4` | 3,658 | `3658 ms at 2.2 s: queued 1001 2837 x2, in_flight 1001 601 x2, back_off NETWORK_EXCEPTION 220` | 64.0, 68.8 | 40,377 | 0 |
| `--scale 0.4` | 3,581 | `3581 ms at 2.5 s: queued 1004 2184 x2, in_flight 1004 1244 x2` | 84.5, 85.2 | 30,448 | 0 |
| `--scale 0.1 --rate 150000` | At least 113,520 | `113519 ms at 45.4 s: window 1001 109084` | 1,714 of 2,481 in 130 | 6,050 | 214 |

- These are worse than the quiet runs of fecd97ab, and the moves are slower. The builds did not take turns on one machine.
- At scale 0.4 the long waits are at the storms, after 2 and 60 s. The first run had one more at 8.7 s. The third had a storm after the release, which cost 1.4 s.
  Its source had not retired at the job's limit of 130 s, where the others took 5 and 6 s. That was not traced.
- At 60,000 the storm cost 2.6 s. The worst wait was at a target, between the last cut-over and the release. That was not traced either.
- At 150,000, before the move, the sources' journals took 1.9 to 2.1 ms for a sync on average. The one disk took 740 to 790 MB a second, where three copies of the values are about 270.
  The cores were 12 to 19% idle, with 2 to 3% iowait. Later the disk took 500 to 1,290 MB a second, and iowait rose to 46%. So the disk is the first suspect.

## Wrong guesses

- **That lag and CPU time show a full loop.** One with 40% of a core was saturated at a lag of 17 ms, and was given a neighbour's leaders. The loop now also reports
  the share of wall time in which it has work.
- **That a sync timed on the loop is the disk's.** It includes up to two turns, so busy heirs seemed to have full disks. `Headroom` takes the lag off.
- **That only a want of CPU may pass a spent budget.** A choked link beside a storm then kept its leaders for 12 s.
- **That a node should ask the budget before it drops its clients.** Its accusers have already asked, and its own view is seconds old.
- **That a round trip of 400 ms marks a full link.** Heirs at 100 to 200 ms were queueing too, and each was judged in turn. A verdict on a link now needs them under 80 ms.

## Nodes that all starve

With `RATION_PERCENT=18`, `recover-cpu --scale 0.02 --rate 3000` leaves each of three nodes 0.09 cores. The guess was that they hung up by their own judgement, on stale reports.
But all four times that one did, it had been accused. They run by turns, so whichever had just caught up seemed well to itself, and set out to rescue another.
Now no node is rescued or evacuated if half of its heirs have, within a second, been full while they ran less than a tenth of the time. One run each:

| | Hang-ups | Elections | Client errors | Worst wait, s |
|---|--:|--:|--:|--:|
| Before | 19,674 | 329 | 611 | 20.7 |
| After, in a later build | 0 | 0 | 0 | 21.3 |

Remembering a lag of 30 ms for 2 or 5 s was tried first. It delayed the rescue of a node whose peers had recovered.

## What is left

- When all nodes lose their CPUs at one instant, one may still drop its clients before it has read the others' reports. The simulator shows that, for one node and 3 s.
- A choked node may never hear its verdict, and hanging up on thousands of clients takes packets that it does not have.
- Commits now [pass writes at the port](oldest-first.md). They and operators' calls still queue behind the writes that were admitted.
- Disks whose syncs always take 100 ms count as full, so among them only a node that serves nobody is found slow.

## Where a storm's seconds go

Two short runs of `stress --scale 0.4` on a 32-core virtual machine with no steal, where other work took about 7 cores or more. The first storm cost 6.7 and 3.7 s,
with no election, no listen overflow and no repeated SYN. The second run also read each thread's `schedstat`:

| Protocol loop of two sources, percent of the time | Running | Waiting for a CPU | The machine idle |
|---|--:|--:|--:|
| Before the move | 62 to 85 | 4 to 15 | 10 to 19 |
| In the storm's two seconds | 30 to 38 | 52 to 68 | 2 to 3 |
| In the move after it | 48 to 71 | 21 to 48 | 1 to 8 |

So just when a source has most to do, its loop gets half the CPU that it needs with no storm. The load's nine processes, the client loops and the targets' compilers
take the rest. No reaction is involved, so the remedy is a cheaper message and reconnect. The first node, which controls its cluster and answers the commands, uses
about a tenth of a core more than the others, also with no move.

**Wrong guess.** That `move wait`, which asked that node for a survey five times a second, explained its extra load. It now rests between surveys, but that gain was not measured.

**Is the run at 60,000 a second worse than before?** It waited 3.2 s, where the release of level 5 had waited 1.0 s on another machine. So both ran on one machine, once each,
while the end-to-end tests took 10 to 18 of its cores. The first storm cost that release 4.2 s, this build 3.5 s, and this build with the usual inlining 3.7 s.
That shows no regression, but it is no quiet comparison.

## No regression at 60,000 a second

That job had waited 0.99, 3.2 and 8.3 s in three releases, each on its own machine. Two builds then ran once each on one 32-core AMD EPYC virtual machine, in this order.

| Build | Worst wait, s | The first storm, s | Elections | Stolen CPU, s |
|---|--:|--:|--:|--:|
| b584e5a4 | 6.7 | 5.7 | 54 | 278 |
| 1e013a32 | 38.4 | 4.4 | 5,407 | 7 |

**Wrong guess.** That the copy's pace fills the page cache. Dirty pages stayed under 60 MB in the first 25 s of that run, and through two whole moves at scale 0.4.
In those moves the device's flushes went from 0.2 ms to between 3 and 11 while the sources deleted their files. The stores' threads waited mostly in `unlink`, as that file system discards at once.
All fifteen nodes share the disk, so discards are the suspect. That is not proved, and nothing was changed.

At scale 0.4, 230 of one run's 231 errors were `NotCoordinatorException`, of which the bench names only the first: an `assign` consumer's asynchronous commit. The other was
`CoordinatorLoadInProgressException`, for a KIP-848 member of a churning group, and was not traced. Where we saw what `retire` waited for, it was a stock consumer that had been taken for stranded.

## Leaders that go round

Six real nodes, each 70 to 80% busy, [handed leaders to each other throughout](tenth-on-real-machines.md#with-fewer-packets). A taker needed 15% of room in its latest report, which covers a third
of a second, and the controller looked twenty times a second. So it always found a lull.

Now each node averages its cluster's reports over 5 s (`AverageHeadroom`), and a taker needs 25 points more than the giver. A relieved node gets nothing back while its average shows no room.
Asking the same of the ordinary balancer was not built: a loop's load grows more slowly than its leaders do, so a node that came back would never get its share.

## One choked link chokes the next

At 1.5 million messages a second, 120 real nodes began a move to 150 with waits of about 1 s. After one storm, producers waited 20 to 120 s for five minutes.

| Count | |
|---|--:|
| Verdicts, of which nine in ten were of a link over 1.2 s behind | 251 |
| Different nodes among them | 159 |
| Times that the whole realm took a node for silent | 238 |
| Metadata requests, or 45,000 for each of those | 10.8 million |
| Retries, of which the two storms themselves made 0.84 million | 52 million |

A choked node counts as silent, and every node then refused one request of every Java client (`ForcedRefresh`). So each verdict was a retry storm in the whole realm, which choked the next link.
A producer retries one batch at a time, and was refused again before it had caught up. `ReactionBudget` allows one rescue at a time, but for each neighbourhood, and a large realm has dozens.

| Option | Verdict |
|---|---|
| Refuse only the connections that use the node's topics, or have looked one up | Kept, now for a silent node too. Alone it is not enough: a client with one topic there and another elsewhere may have looked both up at the silent node, and then waits 30 s |
| Each node leaves the list of its clients with two others, where all ask for it once it is silent (`ClientLists`) | Added. Under 32 KB a second for each copy, and a repeat every 30 s while no client comes or goes. With 20 stock Java producers that each used two topics, 5 waited for the frozen node's return 12 s later, and with the lists none over 1.5 s. Only clients that write or read are listed: with idle connections, 6 of 10 others retried too. A name with over 16 connections is left out, as it stands for many clients |
| Refuse all other clients too, but slowly | Not built. Each fault would still reach every client |
| For one that is really silent, refuse all, and then rest from that for 250 ms for each broker | Dropped. One fault still made the whole realm retry, where a node of 60 concerns about a tenth of the producers |
| After two verdicts on links in a minute, anywhere in the realm, the next needs 10 s of lateness | Replaced by [one slow node at most](slow-nodes.md#one-rule) |
| A longer probation | Not built. Most verdicts were a node's first, and its heirs would be overloaded for longer |
| Forward a producer that has just been refused | Not built. In the traces, repeated refusals mostly came from one node, and not from leaders that moved |

Only `SilentNodeTest` and `SlowNodeStoriesTest` show each rule by itself. The simulator has no Kafka port, so it could not have shown the loop.

## Three runs with all of these changes

Commit 8dfdb7dc ran `stress --scale 0.4` on 32 cores. Each run moved every partition with no election, rebalance or violation, and 233 commits failed with `NOT_COORDINATOR`.

| Worst wait, ms | Partitions over 3 s | The slowest write: queued in its client, and in flight, ms | A minute later, ms | Stolen CPU, s |
|--:|--:|---|--:|--:|
| 3,871 | 3,317 | 2,968 and 719 | 3,845 | 192 |
| 3,645 | 3,138 | 2,634 and 695 | 3,356 | 38 |
| 3,365 | 106 | 2,358 and 813 | 2,887 | 13 |

Each slowest write was due in the fourth second, in the first storm, and waited for a source node. Outside the storms no wait passed 1.4 s. So the storms miss the 3 s, and not the handoffs.

## What one machine is short of

Each thread's CPU, its wait for a core and its kernel stack were sampled, with the device's counters. These are single runs on three 32-core AMD EPYC virtual machines.

**Cores, in the first storm.** [Targets now compile ahead](compilers-in-a-move.md#a-target-compiles-while-it-waits). And a turn of a loop has a fixed cost, which 45 loops paid a thousand times a second
however little they had to do. So the beat now grows while a loop wakes late (`Beat`). Both rows are from one machine with no steal, with targets that compiled ahead:

| Beat | First storm at scale 0.4, s | At 60,000 a second: first storm, s | Median write, ms | Cut over after, s |
|---|--:|--:|--:|--:|
| 1 ms | 2.8 | 1.9 | 66 | 24 |
| **1 to 8 ms** | 2.5 | 2.0 | 45 | 17 |

In the storm at scale 0.4 the machine is then 6% idle: the load takes 10 cores, the client loops 8, the protocol loops 5.5, and stores and the nodes' compilers 2 each.
The build before these changes ran only on a machine that lost up to a quarter of its CPU. It waited 6.1 s at 60,000, and under a profiler 8.0 s at scale 0.4.

**The disk's rate, at 60,000 a second.** Both of those runs had their worst wait, 2.3 and 3.6 s, about 29 s into the move. In the first:

| Seconds | Written, MB/s | Discarded, MB/s | A flush, ms | Worst wait, s |
|---|--:|--:|--:|--:|
| 18 to 28 | 720 to 1,050 | 0 to 115 | 0.2 to 1.1 | 0.9 |
| 28 to 34 | 570 to 610 | 8 to 28 | 4 to 10 | 2.3 |
| 40 to 46 | 400 to 720 | 250 to 500 | 0.7 to 2.1 | 0.4 |

So the device takes a burst of some gigabytes, and then 470 to 600 MB a second. A target's syncs went from 2.5 ms to 106. The live records alone need about 540 while both clusters store them,
and nearly all sources were released only at the end. Merges of packs added at least 16 MiB a second for each target. Beside a busy journal they now take little more than they need,
which was not measured by itself.

**Wrong guess.** Discards. They peaked while waits were short, and had nearly stopped in the long one. So deletes are not paced. Journal files were already reused.

**The same at 150,000.** The sources alone wrote 700 to 970 MB a second, with their protocol loops at 90%. After 27 s, before the move, the device fell to 470 to 550. The stores fell behind,
and one node's disk was judged slow. Its heir went from 415 leaders to 762, and its port from 23,000 writes a second to 700 to 1,700. No pace of a move can mend that: three copies of the records,
each in a journal and a store, are over 600 MB a second.

| Option | Why it was not built |
|---|---|
| Slow all neighbours for the node that is furthest behind, so that its partitions do not starve alone | A disk of half the speed would then slow them for ever, and never be judged |
| Drop written pages from the cache, as fresh memory is slow here | The copy and its check would read from the device that is short |
| Write records once, with the journal as the store | A new format |

## With targets that compile ahead

Commit 2393f0c2, on one 32-core AMD EPYC virtual machine with next to no steal, in this order.

| Job | Worst wait, ms | Slowest write's trail, ms | The second storm, ms |
|---|--:|---|--:|
| `stress --scale 0.4` | 2,760 | `2729 ms at 2.5 s: window 1003 541, connect 1003 2045, in_flight 1003 143` | 2,088 |
| `stress --scale 0.1 --rate 60000` | 1,976 | `1886 ms at 2.1 s: queued 1003 1045 x2, in_flight 1003 602, back_off NETWORK_EXCEPTION 141, in_flight 2009 99` | |
| `stress --scale 0.4` | 2,540 | `2540 ms at 3 s: queued 1005 1546 x2, in_flight 1005 869 x2` | 2,250 |
| `stress --scale 0.4` | 2,674 | `2631 ms at 2.2 s: queued 1005 1786 x2, in_flight 1005 706 x2, back_off NETWORK_EXCEPTION 139` | |
| `stress-kill --scale 0.1 --rate 60000` | 19,623 | `19623 ms at 27.1 s: connect 1002 5846, window 1003 6210, in_flight 1003 4023 x6, back_off NOT_LEADER_OR_FOLLOWER 3269 x5` | |

- Without kills, no wait outside the storms reached 1 s. Every error there was a commit's `NotCoordinatorException`. Scale 0.4 has about 230 `assign` consumers that commit asynchronously,
  and each loses one. Only the counts were compared.
- With kills, the storm and the first kill cost 2.5 s. Then 2,371 partitions waited over 3 s, from the 26th second until the last cut-over at 46 s. The disk has given way at that time in other runs,
  but its counters were not kept here, and no earlier build has run this job at this size.
- `stress-fan-in` released everything after 7 s, but had given no report when it was stopped, 110 s after its start. Why is not known.
  With a tenth of its producers and rate, on five cores, a trial build had passed with 0.9 s.

## Worst waits with too few resources

The worst wait was [2.0 to 2.8 s under retry storms](figures-of-earlier-releases.md#storms-before-the-new-flow-control) (`stress`), 19.6 s with kills too, and at least 114 s at 150,000 messages a second on one machine. In [single runs](overload.md#on-real-processes) of an earlier build it was 4.7 s with one slow CPU and 6.9 s with one slow disk. On real machines [a tenth of the reference load](tenth-on-real-machines.md) waited 3.5 s in a move and 5.0 s in an upgrade.

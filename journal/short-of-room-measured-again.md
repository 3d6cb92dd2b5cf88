# Short of room, measured again

**Question.** Do the changes to [restarts](waiting-for-a-restart.md), [upgrades](upgrades-short-of-room.md) and [full disks](kills-and-surges-on-full-disks.md) keep the promised 3 s on real processes?

**Method.** As [before](short-of-room-measured.md), on c0c46a84. The weak upgrade, the first run with kills and the first outage ran on 4554f739, and the second runs on weak disks and on packets on c093fb3b. Every run is listed, and **only `depot` has the three that are required.**
None had a violation or a rebalance. The clients' errors were failed commits: `NOT_COORDINATOR`, and at a kill also lost connections and loading coordinators.

## Worst waits

Times count from the job's start. A move begins at about 15 s, and its storm a second or two later. "Before" is 0.10.0 or 0.11.0.

| Job | Ration | Worst wait, s | Before | Released after, s |
|---|---|---|---|---|
| Disks at 90%: move | 64.0 MB/s | 2.4 | 2.3 | 79 |
| The same, with kills | 53.3 MB/s in both | **3.3, 3.2** | 4.0, 3.6 | Not in 150, nor in 120 |
| Disks at 70%, two at a time with half | 65.3, 77.3 MB/s | **6.3, 3.4** | 3.02 | Not in 170; 85 |
| CPU at 90% | 1.54 cores | 2.5 | 2.5 | 59 |
| Packets at 90% | 35,420, 34,603 a second | **3.6, 3.06** | 3.1 | 26, 28 |
| One shared disk at 80%, 150,000 a second | 997 MB/s | 2.7 | 3.7 | Not in 100 |
| An upgrade by zones, disks at 70%, on 24 cores | 81.7 MB/s | 0.9 | | Two zones of three restarted in 130 |
| The same on 32, with half a disk on one node | 76.7 MB/s | **5.9** | 4.8 | One zone restarted in 130 |

## Where each miss began

The figures are the nodes' own, from 1.5 s before the worst wait until 1.5 s after it.

| Miss | When and where | What was short |
|---|---|---|
| Kills | At 17 s in both, when the storm met the kill of source 1001. Five partitions waited over 3 s. The slowest write waited 2.7 and 3.0 s behind its producer's unanswered requests to that node | CPU more than the disk: the sources' loops ran 65 to 79% of the time and waited for a core 4 to 11%, with the host 18 to 21% idle. Journals were busy 59 to 79% |
| Weak disks | At 60 s, with the second storm, on every partition. The slowest was at target 2007 | CPU: **the hypervisor took 38% of the machine**, and 883 s in the job. Journals were busy 19 to 26%. Waits of 3.1 and 3.4 s came at 15 and 30 s, so the run does not show that disks alone would keep 3 s |
| The same, with no CPU stolen | At 18 s, in the storm, on one partition. Its write waited behind its producer's unanswered requests to source 1005, and its delivery at target 2001 | Probably CPU: sources' loops ran 72 to 75% and waited 10%, with the host 15% idle. The three journals that were looked at were busy 22 to 44%. That of 1005 was not among them |
| Packets | At 17 s, in the storm, on 45 partitions. The slowest write was queued 2.1 s for source 1003, and 0.9 s for target 2002 | Packets: 1,375 retransmissions a second, against 230 to 390 in the other moves. The host was 18% idle. The second run had 1,505, and one delivery over 3 s, at 18 s |
| The weak upgrade | At 49 s, 16 s after the first zone's restart, on about 500 partitions, which is all that the weak node 1003 led | Its disk. Its loop was 35% busy, the host 72% idle, and its writes waited 274 ms on average. **It still led 497 partitions**, so shedding for a disk came too late |

**Releases are slow where disks stay full.** With kills, 536 of 2,481 partitions were released after 120 s. The job kills the next node only once none is degraded, so **each run had one kill**, where an earlier one had six.
The meter gave these runs a sixth less disk than the plain move, and than that earlier run, so they do not show that the build is slower.
On the shared disk 64 were released after 100 s, with 19.6 GB still to copy. On the smaller of the weak disks it was 565 after 170 s. All partitions had cut over in each of them.

## The other rows

| What | Result | Required |
|---|---|---|
| A node is away for 8 s, at 24,000 partitions on 20 nodes | As before **40 and 47 s** after its start, where it took 50. The others made 2,555 and 2,463 handoffs, where they made 9,400. The worst waits were 1.8 and 1.2 s, at the kill | 30 s |
| Four times the load, on disks of 62.2 MB/s | Each node took in 8.1 to 11.7 MB/s, against 6.4 to 7.1 at the plain load, with no election or hang-up. That run was not checked to its end, and twice the load was not run | Within 10% of the peak |
| `depot`, moved | Worst waits of 98, **142** and 112 ms, and released after 14 s. The worst writes took 87, 108 and 111 ms | No worse than 89 to 118 ms |

Where the outage's 40 s go was not traced at this size. [On six nodes](waiting-for-a-restart.md) most went to the return of leads.

**Not run:** the controls, kills and weak nodes on rations of CPU or packets, 20 nodes to 30, the `recover` jobs, and [the storm of logins](bugs/tls-storm-admits-nobody.md).

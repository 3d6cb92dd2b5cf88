# Short of room, measured

**Question.** Does the new flow control keep the promised 3 s on real processes, and what does a message cost now?

**Method.** `scripts/measure` with trained builds, on otherwise idle 32-core AMD EPYC virtual machines that the nodes share with the load. Each commit had a fresh machine.
Every run is listed, and **each figure is one run** unless a cell has several. "Before" is 0.8.0 (ba7aa10a) on another such machine. Steps were cut off after 150 s on 5308d81d, and after 170 s on later commits.

```sh
export OLD_NODES=6 NEW_NODES=9 BACKLOG_MB=250 LIMIT_SECONDS=170 DRAIN_SECONDS=30
RESOURCE=disk BUSY_PERCENT=90 scripts/measure rationed-move --scale 0.1 --rate 60000
```

## Worst waits

All must be within 3 s. The load is 60,000 messages a second, but for the first two rows. No run had a rebalance, and none that was checked to its end had a violation.

| Job | Ration | Commit | Worst wait, s | Before | Released after, s | Elections | Stolen CPU, s |
|---|---|---|---|---|---|---|---|
| One shared disk at 80%, 150,000 a second: control | 988 MB/s | 9810133c | 1.3 | | | 0 | 8 |
| The same: move | 966 MB/s | 5308d81d | **31.3** | 31, on the host's disk | Not in 150: 1,081 of 2,481 moved | 137 | 15 |
| Disks at 90%: control | 55.9 MB/s | 3349c04c | 1.4 | 7 to 12 | | 0 | 14 |
| Disks at 90%: move | 63.9 MB/s | 5308d81d | 2.3 | 1.8 to 2.6 | 78 | 0 | 4 |
| The same, with six kills | 63.8 MB/s | 9810133c | **4.0** | 1.8 to 2.6 | 114 | 845 | 30 |
| Disks at 70%, two at a time with half: move | 68.5 MB/s | 9810133c | **3.02** | 6.2 | 115 | 0 | 9 |
| CPU at 90%: move | 1.78 cores | 3349c04c | 2.5 | 1.8 to 2.6 | 51 | 0 | 16 |
| Packets at 90%: move | 34,333 a second | 3349c04c | **3.1** | 1.8 to 2.6 | 36 | 0 | 18 |
| An upgrade by zones, disks at 70%, one with half (`SLOW_PERCENT=50`) | 81.8 MB/s | 3349c04c | **10.8** | | Not ended in 170 | 0 | 273 |

What the summaries show of the misses. The shared disk and the outage [have since been traced](moves-round-weak-nodes.md).

- **The shared disk.** Waits were 2 to 8 s from the first storm on, and rose to 31 s after about 90 s. The slowest write was queued in its producer for source 1002. In the control the sources' protocol loops
  were already 91 to 95% busy and the host 16% idle, so CPU was short as well as the disk.
- **Kills.** 34 partitions waited over 3 s, from when the storm met the first kill. The sources' loops were 73 to 87% busy, and the host 16% idle. The five later kills cost at most 2.8 s.
- **Weak disks.** Two partitions waited over 3 s, after the cut-over, at target 2001. Its journal and that of 2008 were busy all the time.
- **Packets.** One partition's write waited over 3 s, in the first storm. The sources' loops were 70 to 74% busy.
- **The upgrade.** The 10.8 s began at node 1005 just as the job's limit ended the upgrade, so that may have caused them. Earlier waits reached 4.8, 3.2 and 3.3 s.

Not run: controls and kills on rations of CPU or packets, weak nodes on those, a control with kills or weak disks, 20 nodes to 30, and the `recover` jobs.

## A node is away for 8 s

The realm must be as before within 30 s, and took 86. `OLD_NODES=20 IN_MEMORY=yes LIMIT_SECONDS=100 scripts/measure outage --rate 20000` ran on 3349c04c, with 24,000 partitions.
**It had not settled when the limit ended it, about 90 s after the node's start.** So the handoffs were not counted, and whether partitions were degraded or still moving is not known.
The worst wait was 2.3 s, at the kill, and at most 0.8 s from 14 s into the job. The host stole 693 s of CPU in the job's 218 s.

## Overload

`rationed-overload` on six nodes, with disks of 51.4 MB/s that the load fills to 90%, on 9810133c. Intake must stay within 10% of its peak.

| Load | MB/s that each node took in | Elections, hang-ups |
|---|---|---|
| 60,000 a second | 6.95, 6.44, 6.54, 6.74, 7.06, 6.70 | 0, 0 |
| Four times that, for 30 s | 9.57, 7.80, 8.57, 8.91, 8.23, 8.07 | 0, 0 |

Intake rose on every node. Twice the load was not run, so the peak may lie between. The backlog had not drained 30 s after the load stopped, so that run was not checked to its end.

## `depot`, moved

It must be no worse than 89 to 118 ms. Servers had 20 cores, the load 12, and the data were on the host's disk.

| Commit | Worst wait, ms | Released after, s | Cores stolen |
|---|---|---|---|
| 5308d81d | **554** | 21 | 4.8 |
| 9810133c | **131** | 15 | 0.26 |

## The highest rate

300,000 one-record requests a second are required at a p99 of 100 ms. **No run kept that at 200,000, nor did 0.8.0**, which had 59 ms on another day's machine. [Later runs](room-on-the-protocol-loop.md#what-bounds-three-nodes) found the bound.
This is `IN_MEMORY=yes HEAP=4g SERVER_CORES=0-17 CLIENT_CORES=18-31 SECONDS_TIMED=10 scripts/measure rate --warm-up 20s`.

| Commit | Messages a second | Acknowledgement p50, p99, ms | Servers' cores | Cores stolen |
|---|---|---|---|---|
| 5308d81d | 200,000 | 178, 602 | 12.3 | 0.01 |
| | 250,000 | 249, 629 | 10.7 | 0.01 |
| With `client.threads=4` and `data.threads=4` | 200,000 | 89, 334 | 14.2 | 0.03 |
| | 300,000 | 418, 1,852 | 12.7 | 0.04 |
| 0.8.0 | 200,000 | 124, 290 | 11.3 | 0.59 |
| 9810133c, right after it | 200,000 | 151, 423 | 11.0 | 0.35 |

## A message

`IN_MEMORY=yes SERVER_CORES=0-19 CLIENT_CORES=20-31 SECONDS_TIMED=10 scripts/measure share --rate 50000 --warm-up 18s`, in turns, with no CPU stolen.

| For a message | 0.8.0 | 3349c04c | Required |
|---|---|---|---|
| Server CPU, µs | 90.6, 83.7, 79.2 | 90.4, 75.4, 85.8 | Two thirds. **Missed** |
| The load's own CPU, µs | 49.7, 53.5, 47.2 | 58.8, 47.6, 56.3 | |
| The protocol loop, µs | 24.8, 25.5, 23.5 | 25.7, 20.7, 24.8 | Half. **Missed** |
| Client loops, µs | 41.8, 43.4, 39.9 | 48.6, 40.5, 46.0 | |
| Heap allocated, bytes | 6,149, 6,207, 6,156 | 2,857, 2,847, 2,846 | 1,500. **Missed** |
| Packets between peers | 0.269, 0.261, 0.260 | 0.112, 0.113, 0.113 | Two thirds. Met |
| Bytes written, as the nodes count | Not counted | 4,572, 4,559, 4,569 | 4,700. Met |
| Acknowledgement p99, ms | 19, 19, 20 | 22, 20, 22 | |

CPU is the same within the runs' spread. Relative to the load's own, which shows the host's speed, it is 1.52 to 1.58 against 1.56 to 1.82. About 9 µs of each figure are the compilers'.
The bytes leave out the file system's own writes, which the 5,500 that Linux counted on a disk for 0.8.0 may include.

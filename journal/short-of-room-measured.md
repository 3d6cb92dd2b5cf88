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
| Disks at 90%: move | 63.9 MB/s | 5308d81d | 2.3 | 1.8 to 2.6 | 78 | 0 | 4 |
| The same, with six kills | 63.8 MB/s | 9810133c | **4.0** | 1.8 to 2.6 | 114 | 845 | 30 |
| Disks at 70%, two at a time with half: move | 68.5 MB/s | 9810133c | **3.02** | 6.2 | 115 | 0 | 9 |

What the summaries show of the misses. None was traced further.

- **The shared disk.** Waits were 2 to 8 s from the first storm on, and rose to 31 s after about 90 s. The slowest write was queued in its producer for source 1002. In the control the sources' protocol loops
  were already 91 to 95% busy and the host 16% idle, so CPU was short as well as the disk.
- **Kills.** 34 partitions waited over 3 s, from when the storm met the first kill. The sources' loops were 73 to 87% busy, and the host 16% idle. The five later kills cost at most 2.8 s.
- **Weak disks.** Two partitions waited over 3 s, after the cut-over, at target 2001. Its journal and that of 2008 were busy all the time.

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

300,000 one-record requests a second are required at a p99 of 100 ms. **No run kept that at 200,000, nor did 0.8.0**, which had 59 ms on another day's machine. Why was not found.
This is `IN_MEMORY=yes HEAP=4g SERVER_CORES=0-17 CLIENT_CORES=18-31 SECONDS_TIMED=10 scripts/measure rate --warm-up 20s`.

| Commit | Messages a second | Acknowledgement p50, p99, ms | Servers' cores | Cores stolen |
|---|---|---|---|---|
| 5308d81d | 200,000 | 178, 602 | 12.3 | 0.01 |
| | 250,000 | 249, 629 | 10.7 | 0.01 |
| With `client.threads=4` and `data.threads=4` | 200,000 | 89, 334 | 14.2 | 0.03 |
| | 300,000 | 418, 1,852 | 12.7 | 0.04 |
| 0.8.0 | 200,000 | 124, 290 | 11.3 | 0.59 |
| 9810133c, right after it | 200,000 | 151, 423 | 11.0 | 0.35 |

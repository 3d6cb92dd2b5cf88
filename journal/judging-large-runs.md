# Judging a large run

**Problem.** Both [runs on 150 nodes](northwind.md) had a load host that counted violations at a steady rate and never reported. The bench told a violation's kind only at its end,
after a drain that the violation itself prolonged. They might have been lost or doubled records.

## What they were

The last release's bench and today's ran side by side against 12 nodes of 1e013a32, with Northwind's options and its retention of 30 s. In mid-move one node was frozen, which to
clients is a power loss. A consumer then waits out its request timeout of 30 s, and retention overtakes it.

| Bench | What it reported |
|---|---|
| The last release's, on 300 partitions | `CommitsKept` again at every audit, every 2 s for one partition: "fell from 71 to 0". It drained for 70 s, and then reported 22 partitions with acknowledged records "never read" |
| Today's, on 600 | 3 `ReadBeforeExpiry`, and nothing else. In an earlier run, one part had 19. The leader's start offset had passed the consumer's position |

A light consumer answered `OFFSET_OUT_OF_RANGE` by going to offset 0, which had expired too. It stuck there and committed 0. That gives both marks of the lost reports: a steady count
whose rate is the auditor's and not the load's, and a host that is still draining. [The one host that did report](bugs/W1-is-true-out-of-range.md) had just this.
The lost reports cannot be read, so this remains an inference. A false `OFFSET_OUT_OF_RANGE` would have looked the same, and now has a check of its own. It has not fired.

Ruled out by reading: parts share no topic or group, and skew gives `NeverEarly` at a rate that follows the load, with no long drain.

## 150 nodes on one machine

```sh
TRAIN=no BATON_JAVA_OPTS=-XX:TieredStopAtLevel=1 HEAP=256m OLD_NODES=60 NEW_NODES=90 LOAD_HOSTS=80 \
  SECONDS_TIMED=15 FROZEN_SECONDS=40 LIMIT_SECONDS=120 scripts/measure fleet --scale 0.1 --rate 2000 \
  --assign-percent 0 --scheduled-percent 2 --topic-config retention.ms=30000 --warm-up 10s
```

The 310 JVMs left 61 GB of 128 free, and kept 31 of 32 cores busy, so the waits say nothing of Baton. A median node took 0.14 to 0.19 cores and 233 MB.

| Servers | Result |
|---|---|
| 2f4baaba | All 80 hosts reported. 689,072 messages were acknowledged, and none failed. 16 `ReadBeforeExpiry` on 14 hosts, and no other violation. The move had reached 1,586 of 2,433 partitions at the time limit |
| a4e6bd94, with a `verify` of everything beside it | All 80 reported. 756,535 acknowledged, and none failed. 69 `ReadBeforeExpiry`, and no other violation. 1,896 had moved, with 3,348 elections and 3 rebalances |
| 30835d8f, the build of the real runs | Not warm after 120 s. A stock consumer jumped from offset 8 to 19, which was reported as a gap |

Two things are open:

- **`verify` called one of the 14 disputed partitions damaged** in the first run, and the others intact. Its words were not kept.
  The second run had 55 such verifications and one of all 2,400 partitions, and found no damage. Nor did 145 in three runs of 6 to 8 nodes, under moves, freezes and expiry.
  One untested guess: a member that has caught up from a snapshot, and is still fetching history, counts as damaged once its leg is released.
- **The gap's evidence was not kept either.** The bench tells a stock consumer's reset from a gap by asking for the log's start, and a failure of that question was only a client error. It is now named beside the gap.

## Choices

| Question | Choice | Not chosen |
|---|---|---|
| A host dies | It rewrites its results every 10 s, marked as unchecked | A shutdown hook, which a power loss skips |
| Retention overtakes a group | It fails the run under a name of its own, and other checks leave those offsets out | Passing, as the records are unchecked. A longer retention alone, as disks are small |
| A broker calls lost records expired | The log's start may pass only records that were sent over a retention ago | Trusting the start |
| Each replica's answer | Fetch from each, and `verify` through the admin port | Fetch alone: it was built first, and Baton's followers only say `NOT_LEADER_OR_FOLLOWER` |
| Clock skew | A header on the admin port, bounded by the best of five round trips | `LogAppendTime`, which Baton lacks. HTTP's `Date`, which has only seconds |

On the busy machine the measured bound was 6 to 168 ms, though all shared one clock. That is all round trip, and a scheduled message that is early by less goes unseen there.

## Overloading a realm

The `recover-*` and `slow-*` jobs need less CPU, disk or packets for each node, without root.

| Resource | Choice | Not chosen |
|---|---|---|
| CPU | A preloaded library makes the running thread sleep off the process's excess. Given 0.25 cores, nodes used 0.25 | Cgroups need root, and differ by version. With `SIGSTOP`, `baton local` takes a node for frozen |
| Disk | The same library delays writes. Given 3.8 MB/s, nodes used 3.7 | Delaying syncs: Baton calls `syncfs` through a lookup that bypasses a preload |
| Packets | An HTB queue for each node, in which every packet counts as 60,000 bytes. Given 2,771 a second, nodes used 2,762 | A firewall's limit, which drops without queueing |

Shares are of what the nodes used just before, so the jobs bite at any scale. Batching hides much of that: half the CPU made waits 1.7 s and left no backlog.
On four shared cores, before this release's changes to overload, half the disk gave a wait of 24 s and 1,028 elections, and half the packets 10 s and 171.
"The load that fits" is measured with one message in flight for each producer. Larger batches carry more, so the time that a backlog is allowed errs on the long side.

## What stays unexplained

Two checks of [the run at the full rate](../docs/performance.md#northwind) did not pass. Three older findings are [not explained for certain](judging-large-runs.md):

- Two earlier runs on 150 machines each had a load host that counted violations, and whose report was lost. The same signs were reproduced by letting retention overtake the bench's own consumers, which is no loss of data. That it was the cause is an inference.
- With 150 nodes on one saturated machine, `verify` once called a partition damaged. Its output was not kept, and some 200 further verifications found no damage.
- On that machine, the build of those two runs once had a stock consumer jump 11 offsets. Retention may have overtaken it too, but the evidence was not kept.

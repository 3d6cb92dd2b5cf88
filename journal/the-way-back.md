# Why the way back did not end

**Problem.** [At the full size](northwind-on-real-machines.md) a move went back from its hold with a sixth of the sources short of CPU. After 450 s, 545 partitions had not gone, and the realm installed over 2,000 snapshots a second.
That run's samples were not kept, so both causes below come from the code, a story each, and a run at a fifth of the size.

## One laggard cost every standby its entries

All of a node's partitions share the room for committed entries. Past a quarter of it, the node stopped keeping entries for *any* standby or former member. A healthy standby is 100 ms behind, since its entries gather, and so lost them too.
With 11 weak sources of 60, 45% of the partitions have a weak standby, and they fill that quarter in about 8 s. Then all 72,000 standbys get a snapshot every 30 s, which is 2,400 a second. Each leaves a hole to copy, on nodes that have no room for it.

Now a receiver is given up only if it has itself lacked an entry for a second (`LogRoom`). Standbys go at a quarter of the room, and members at three quarters, so that the hard limit, which spares nobody, is seldom met.

| Other rules | Why not |
|---|---|
| An even share of bytes for each partition | A busy partition's healthy standby is over it at once |
| Oldest entries first, across the node | Entries have no times, and a list of them would cost every write |
| Another relay, when the first standby is weak | It must be chosen before the entries go. It would spare two holes in a sixth of the partitions. Not built |

## The way back waited for releases

A node may have only half of its share of partitions unreleased, unless half of its disk is spare. That bounds what depends on both clusters in a first move.
But a release waits until each member has read all of its history, and a weak node reads at its floor. On twelve real sources, one weak node held the last 280 handoffs for 30 s, with no byte missing.
With 80 TB, and disks that are over half busy, the "instant" way back would have stopped half way for hours. A standby has the history whether or not it is handed the partition, so that window no longer applies to it.

## Twelve machines to eighteen

At 180,000 a second, with the first change alone, and a real-time process that took half of every core of two sources. Hosts took up to 55% from other nodes too. One run, with no violation.

| Step | Control | Move | Back | Forward, with faults | Retire |
|---|---|---|---|---|---|
| Seconds | 40 | 60 | 82 | 139 | 91 |
| Worst wait, s | 1.9 | **3.15** | 1.05 | 16.4 | 1.6 |

The way back had at most 23 snapshots a second, and no election. The move's wait was at a source that had lost 52% of its cores. The 16 s were requests in flight to the host that fell silent.

**Its upgrade hung.** A slow node shed its leads while a zone's seats were lent, which began new legs. The holes that the zone's restart had left then preceded those legs, so 1,316 partitions counted as degraded.
The upgrade waited for them before it gave the seats back, and only that could mend them. It now waits for copies after the seats are back, and the legs of a loan count as one.

**Wrong guess:** that the model would show the way back's trouble. It ended there in 45 s with four weak hosts, before either change.

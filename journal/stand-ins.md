# Why a restart starts no copy of the history

**Problem.** A node that was down for 3 s lost its seats, and the nodes that took them copied its history at full speed. A start with 4 TB took
13 s, so every crash began a copy of 4 TB, and live p99 rose tenfold. What had been released by then was deleted on the node's return, and copied back.

| Option | Verdict |
|---|---|
| Replace a member only after minutes | New records would have two copies, and one more fault would stall them. That weakens the fault bound |
| A fixed wait of five minutes for the history | A small realm would stay degraded for five minutes to save a second of copying |
| Wait only for large partitions | 800 partitions of 100 MB are 80 GB |
| **The stand-in waits a second for each megabyte that it would copy in all, up to five minutes** | Chosen (`StandIns`). Under 64 KiB a partition is copied at once |

## Down to one copy

The first idea was to go by the route: wait if one former member is down and all present ones are up. But a member that came back on an empty disk sees the same
route as the stand-in. Both would wait, with one copy left. A flag in the node's state, "I am copying urgently", would have spread from each node to its neighbours.

So the stand-in asks the other members once a second whether they have the whole history, and waits only while a majority of the leg says so. A drained
member does not count, as it is about to stop. The last release never says so, which gives the old behaviour during an upgrade.

## The way back

The balancer gave a seat back only if that evened out the counts, and took it from whichever member had most. That could be one with the history. Now the stand-in
names itself in its [disk report](placing-by-bytes.md), and its seat goes back whatever the counts. It waits a further minute for that.

In the simulator, a restart of a member with 20 MB copies at most one read, for the writes that it missed.

### Nothing is read either

Every member used to check the digests of all its history before the stand-in was let go, so a crash made three nodes *read* those partitions. That check is there so that a release never deletes the last good copy.
A stand-in that has copied nothing now says where its records begin, and members check only from there, and whatever they have copied themselves. If it has restarted, is down or runs an earlier release, they check all.

## Not solved

- A stand-in for a target's member in mid-move copies without waiting, at the move's pace. The member may have had little of the history, and a wait would keep the partition half moved.
- A copy that has begun does not pause. One for a drained member's seat begins while that member is still up.

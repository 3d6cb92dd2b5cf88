# One replication mechanism, written here

## The problem

A partition must change all its members, even its cluster, in milliseconds, and carry its deduplication state and commits with
it. Control state needs consensus too, and the catalog must itself move to the new cluster.

## Options

**A Raft library for control state.** Prototypes of three, each on three processes with `-Xmx256m`, ten runs, failover by `kill -9`:

| | Apache Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Leader's memory, threads | 170 MB, 42 | 217 MB, 104 | 105 MB, 29 |
| Failover, median (range) | 0.9 s (0.5-1.2) | 0.8 s (0.5-2.8) | 2.0 s (1.6-2.8) |

Ratis was the best, but it trusts an old disk: a restored voter and a lagging one elected a leader and lost 20 acknowledged
writes. A gate in its transport fixed that, and would have been a second old-disk protocol to maintain. Ratis also owns its
threads and clock, so a simulator cannot run it.

**Raft with joint consensus for partitions.** It changes members, but for a while needs a majority on both sides, so a cut link
stops partitions that are only preparing to move. It does nothing about old disks. It was not built.

**Fixed members, and a seal to change them.** Chosen. A throwaway model kept its invariants over 82 million states, and broke
when any one of its first seven rules was removed.

## What building it changed

- **One log through all legs.** A log for each leg would need a transfer of state at every seal, renewals included. With one
  log, a shadow is a follower that takes only committed entries, and a seal is an entry that changes its role. The cost is one
  oddity: a no-op that commits an inherited seal sits where the next leg's first entry goes, and is dropped when the seal is applied.
- **A snapshot must not discard the tail.** A follower can hold an acknowledged entry without knowing that it committed. If a
  snapshot replaces its log, the entry is left on one disk. So snapshots say where each term began, and the receiver stores
  whatever they vouch for.
- **A digest for each chunk is not enough.** Ten seeds in 100,000 ended with a move stuck in `draining`: one member's silently wrong
  batch had been copied to the others, until no node had that whole chunk right. Each batch now keeps its checksum, and a node
  passes on none that fails it.
- **A member named while it is down has no disk to lose.** The first version counted it as being on a wrong disk. One wiped disk
  then stopped a new partition for good, which the simulator found within its first thousand seeds.

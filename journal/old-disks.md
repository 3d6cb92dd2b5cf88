# A restarted node is a new voter

## The problem

Raft assumes that a disk keeps what was synced to it. An operator who restores a backup, or a volume that comes back from a snapshot,
breaks that, and the node cannot tell: its disk is whole, and has its own id. Say that A and B stored an entry, and B restarts from a
backup. B and C can now elect C without the entry. A prototype on Apache Ratis lost 20 acknowledged writes in just that way.

## Options

| Option | Verdict |
|---|---|
| Give each disk an id, and distrust a new one | Catches an emptied disk, and not an old one |
| At each start, ask every other voter how far it is, and keep silent until there | Tried as a gate in Ratis's transport, and lost nothing in 139 random rounds. It is a second protocol beside the log, and each restart waits for all the others |
| Name incarnations in the leg, so that a restarted node does not count until a handoff names it anew | Chosen. The handoff exists anyway, and a renewal copies nothing |

With that rule alone, a cluster that has lost power has no voter left. So a second kind of quorum takes **every** member, in any
incarnation: all logs are heard, and only the best can win. Most must be on their named disks, or else emptied ones could agree on nothing
and fork the partition.

That quorum would also revive a released leg whose members all come back on old disks. So control records floors, which a node reads
before it votes.

## What it costs

- After a power loss a partition waits for all its members, where Raft would need most.
- If one member is dead and another restarts before it is replaced, the partition waits for an operator.
- Every restart ends in a handoff for each of the node's partitions.
- A whole cluster that is restored from backups still looks like one that lost power. No rule within it can tell.

## Wrong guesses

Earlier drafts of the rules had a counterexample to each of these, which is now a test in `CounterexamplesTest`.

- That a node which cannot trust its disk may as well drop its uncommitted tail. It may be one of the two copies of an acknowledged entry.
- That a seal can name its first leader by node. After a restart that node could lead the same term twice, so the seal names an incarnation.
- That a lost disk stops counting against a leg at its seal. Until the release, that leg may hold the only history.
- That control's own legs need floors like any other. It keeps the floors, so it could then never start.

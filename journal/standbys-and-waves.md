# Holding a release, and undoing one wave

## The problems

A move released each partition seconds after its copy, before anyone had read a report. Going back after that copied all the history
again: 901 MB for 300 MB of records in a rehearsal, and 80 TB at Northwind.

`move back` turned the latest *selection* round. A share includes every smaller one, so after 10% and 50% it brought back all 50%.

## The hold

| Option | For | Against |
|---|---|---|
| Delay the `Release` entry | One condition in `Releases` | `unreleased` means "this leg is not yet known to be whole" in eight places. For days the balancer would not move a seat, an upgrade would not finish a wave, a replaced node would never be let go, and a source node that was down would make the target *degraded* and its copies unthrottled |
| Release as usual, and keep the source's nodes as **standbys** | The target owes the source nothing. Floors, quorums and the release are untouched, so there is no new safety argument | Three fields in the route, and standbys must mend their own holes |

The first looked like the whole job until the uses of `unreleased` were listed. It was not built.

A standby is a shadow that keeps history as a planned node does with `--copy-first`. Going back is then an ordinary handoff whose
members are those nodes, and the ordinary release checks their digests before the other side is let go. At first placement only
preferred them, as it does any holder. The simulator found a way back that passed over a standby which had just been slow, and so copied
history after the status had said "instant".

The hold is a flag of the move, which each later move inherits. Had it been an option of each wave, one forgotten `--hold` would
have deleted the copies of all earlier waves. Going back inherits it too, so that going out again is also free.

"A slow source never slows the target" was not true of shadows. A leader keeps committed entries for its slowest receiver up to 32 MiB,
and then drops them all, also those that a member still needs. So a stuck standby used up the room, and a member that paused for
450 ms got a snapshot and an unthrottled copy. Standbys now hold entries back only within a quarter of the room.
`HoldStoriesTest.aStandbyThatIsStuckLeavesAMemberItsRoomToFallBehind` shows one snapshot without that rule, and none with it.

A standby that is down is not replaced. Three seconds suit a member, but would copy a node's whole disk at every reboot of the source.
The status counts what going back would copy, and decommissioning the node replaces it.

## The wave

| Option | Why not |
|---|---|
| Keep the earlier selections, and subtract them | Wrong after a cancelled wave, and for a topic that matches an old pattern but was created later |
| Store the set of partitions at the wave's start | Taken from one node's routes, which may be old, and kilobytes in a message that every status sends to every node |
| **Mark each route with the wave that took it** | Chosen: exact, a few bytes, and read from the partition's own log like its phase |

The first idea was that a route with no mark goes back too, to cover topics created on the target. But after "25% out, everything back",
undoing the return would then send out the 75% that had never moved. So a first leg carries the wave in which it was created.

## Waiting for the right move

`move wait` has no link to the `move start` before it. Failing whenever the move has already ended would fail quick moves. The record
of changes already had the refusal, so the wait reads that, and then pins the move's id.

## Details that the manual leaves out

These are as of 0.11.0.

### Waves and the hold

A realm has one move at a time. Starting the same one again resumes it, and raises none of its limits: `move limit` does
that. One the other way takes over. Any other is refused until all writes have changed sides or the move is cancelled,
and so is any during an upgrade. With a selection, new topics and partitions start on the cluster that has the catalog, and follow if the
latest move selects them. `pause` and `cancel` return once every partition has recorded them and serves from one side.
After a cancel, new topics start on the cluster that has the catalog, which moves last.

`move back` returns the partitions that the latest wave took, and those created during it. It prints its plan first, and
takes `--accept` and `--dry-run`.

A held partition's former members stay on as **standbys**. They take every committed write and follow retention and compaction, so they
need the disk and the link that they would as members. They get only [spare room](../docs/limits.md#back-pressure). No write waits for them until a move goes back, which slows a partition's producers while its standbys are far behind. Compaction pauses while most are out of reach, which `baton status` reports. One that falls behind catches up at
the copy rate. Partitions that are created during the hold get standbys too, on the other cluster.

`status`, `move status`, the page and [the metrics](../docs/monitoring.md#waits-and-room) show their **lag**: the age of the oldest write that a standby lacks, and the records that it lacks. Below 1.5 s they are in step. It is unknown without a leader, and under a new one until they have caught up.
The lag is what [losing the target](../docs/recovery.md#if-a-cluster-is-lost-for-good) would cost. It is unknown while the asked node cannot reach a partition's leader or one of its standbys, or they run an earlier release.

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

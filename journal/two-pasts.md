# Keeping two pasts of a realm apart

## The problem

A model tester started a retired source on snapshots from before its move, cut off from the target for 20 s. The target then deleted
100 to 600 of 600 acknowledged records ([the bug](bugs/revived-source-erases-target.md)).

A route's version and a snapshot's index order facts only within one log. Members that all go back to snapshots are a quorum, as after a
power loss, and the floors that should stop them are on the same snapshots. They commit on, and soon have higher numbers than the real log.
Every rule of the form "the later one wins" then works for them: routes, snapshots, the catalog's purges, floors.

## Options

| Option | Verdict |
|---|---|
| Take nothing from nodes that the catalog has retired or removed | Kept, as it works at every level. Alone it misses a source that is only released, and a blank node |
| Save what `JournalWitness` has seen | Positions are overtaken once the restored side has written enough and restarted. Not built |
| Confirm the own leg by a barrier before giving way | Proves a fork only while that leg has a quorum, and the target may be starting too. Not built |
| Give every partition's route a list of its restarts | Exact, but an `Append` or a call can arrive before the route that would show the fork, and 100,000 routes grow. Not built |
| Let a cluster serve after a cold start only once it has heard the others | Ends "clusters run by themselves", and a backup may not know of them. Not built |
| Have the elected leader announce its restart, with no entry | A leader that dies before telling anyone later looks like a fork. Not built |
| Compare timelines of control and the catalog on every link, before any message | Chosen |

No partition can fork unless its cluster's control does, since a node takes part in nothing until it has registered there. The catalog is compared too,
as it can lose entries while control has lost none.

## The design

- **A timeline** lists a log's last 16 restarts: elections by members most of which had restarted. It is in the fold, so it needs feature level 6.
  A restart at or below an index that another node knows to have committed without it proves a fork, with no clock. The lower restart went back.
- **A lineage** is a node's timelines, how far each has committed, and its catalog's count of nodes, removals and retirements. It travels in envelopes until one
  is confirmed, and is journaled. A node takes on a trusted peer's timelines before its messages, so it cannot carry a fork's facts under a clean header.
- **A later catalog with fewer nodes** has forgotten them. That shows a recovery from old backups to both sides, and to a blank node, which borrows its own cluster's lineage.
- **The side that lost facts stops** only if the other runs. A single disk that turns up stops nobody, but `status` shows it and `verify` refuses.
  The stop is not saved: the operator chooses a side by stopping the other. The stopped nodes become signposts to the other side.
- **A member deletes its replica** only for a floor in its own control, its own catalog or its own log (`Departure`).

## What each rule gains by itself

Each patch `revival-*` in `tools/sim/mutants` removes one. Of the 15 stories in `RevivalStoriesTest` that pass:

| Without | Stories that fail | How |
|---|---|---|
| Timelines | 7 | Target nodes halt on a broken invariant, as entries of two logs have the same leg and term |
| The filter for departed nodes | 2, both at level 5 | Acknowledged records are gone |
| `HandoffMarks` | 1 | A snapshot from just before the seal has lost nothing of control |
| `Departure`'s facts | 1 | A made-up route deletes a replica. With the other rules, no revived side gets that far |

## Every path that deletes

| Path | Rests on |
|---|---|
| Dropping a replica | `Departure`. It rested on a route |
| Installing a snapshot, cutting a tail, erasing what a recovery overruled | A peer's facts, now only from the same lineage |
| Purging a topic | The node's own catalog |
| Retention, trims and write-offs | The partition's own log |
| A chunk that fails its digest | The digest in the node's own state |
| Records that outlived a journal | A barrier through the partition's quorum |
| Raising a floor, barring a topic | A leader's own log and its members' reports, the own catalog, or an operator's round. Departed nodes can no longer ask for one |

## What failed, and wrong guesses

- That a blank node could judge by whoever came first. In a cluster whose decommissioned nodes were revived, it took their control. It now listens for 750 ms.
- Making every blank node listen so delayed `init` of a linked cluster. It now waits only for nodes of its own cluster that have a catalog.
- That a retired node can simply be ignored. One that was only down must be taught that it is retired, so it may ask.
- That any proof should stop the side that went back. One old disk would then stop a realm that was restored on purpose weeks before.

## What is left

- Snapshots from below level 6 note no restart. A source of those that is neither retired nor lacks a node can still overwrite the target's records.
  A route with a later version and an earlier move would prove that fork. Ignoring such routes was tried, and is not enough: in `RevivalStoriesTest.norDoesASourceThatIsNotRetiredBelowLevel6`,
  a target node then halted on an entry that did not belong to its open leg. The proof must bar the peer before any message, as a lineage does, and that was not built.
- Below level 6, the filter for departed nodes protects only a node that knows of the retirement. On real processes, a target node missed `retire`, and then heard
  only the revived source, which had restarted three more times. After the source was superseded, that node still counted 23 partitions as unavailable and named no leader
  for one that had one, until the trial ended a minute later. The other two served all 320 acknowledged records. At level 6 it ignored the source at once.
- Until the sides meet, both take writes. No witness was built.
- A side that restarts [over 500 times](bugs/many-restarts-hide-a-fork.md) before they meet may go unnoticed, and so may a snapshot that has lost only the last second.
- If each side has abandoned or retired the other, neither stops. They ignore each other, and `status` says so. A tie-break was rejected on paper: both sides can have acknowledged writes,
  and each has an operator's word that it is the one to go on.
- A replica whose floor was lost with a recovered control stays on its disk, unused.

## The design as built

Members that all go back to snapshots are a quorum, and their log forks. So control and the catalog note each election after a restart on a
**timeline**. A node's **lineage** is those timelines and its catalog's count of nodes, and two nodes compare lineages before any other message (`LineageGate`).
A restart among entries that the other node knows to have committed proves a fork. So does a later catalog with fewer nodes.
[The side that went back stops](../docs/recovery.md#divergent-histories). A retired or removed node may ask questions, but nothing that it reports is believed (`DepartedSenders`).

## Details that the manual leaves out

These are as of 0.11.0.

### Who is superseded

Nodes that have run on unmarked snapshots, or were recovered without hearing of later nodes, have another past than the nodes that went on. The two
sides ignore each other, and `baton status` names the nodes on both. Nothing is deleted on either.

If both run, the side that went back, or that the other has retired or decommissioned, is **superseded**. It takes no more writes, shows the stage `retired`, and
passes its clients on to the other side. If only single nodes of the other side are up, it goes on, and `verify` fails there.

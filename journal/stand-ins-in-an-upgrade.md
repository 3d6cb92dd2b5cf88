# Stand-ins for an upgrade's wave

## The problem

While a wave restarts, its partitions have two members of three. One more fault stopped them until the wave was back and renewed, or for good if it was not.
An earlier look [left that open](bugs/two-faults-stall-a-partition.md): replacing the members copies the cluster's data in each upgrade, and lending their seats seemed
to need a new kind of member that every verdict would have to know.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Replace the wave's members for good | A copy of all data in each upgrade |
| Add two members, to make five | Five thirds of the writes' traffic, and two spare nodes |
| Seat a stand-in once the node is down | The fault may come first. The remaining two must both run for that handoff |
| A plain plan, whose newcomer puts off its copy as in a repair | A small partition is released, and its seat never goes back. After the return all three members read their whole history |
| A loan, named in the route (`SeatLoans`) | Chosen |

## Why no verdict had to change

A stand-in is an ordinary member of an unreleased leg, like a target's node that has yet to copy. It just does not copy, and never reports that it holds the history.
So the leg is not released, and the owner keeps its copy. A census counts records where they are stored, so it is not misled. A wrong loan can hold up a release, but cannot bring one forward.

One rule is new. When the seats have gone back, members skip the digests of chunks that ended before the loan. No stand-in had those, so its release takes no copy of them away.

Seed 302317 failed `ReleasedHistoryIsRight` by that rule: a member had a garbled batch from before the loan, which the stand-in had never stored.
The check was wrong. It now excuses a release only if every node that goes was seated by a loan, and its store was never given that batch.

The loan ends, and the stand-ins copy, if any of the original members is given up, or a plan or a recovery seats another node.

## The cost

A partition of the wave has one more handoff, since the return of the seat replaces the renewal. In an upgrade by zones the other zones store three copies of new records in place of two,
so a node without headroom is not asked.

Six nodes were upgraded by zones under `baton bench --planned --partitions 240 --rate 1000`. Nodes and load shared three cores, with only the first compiler tier.
The two builds took turns, and no run had a violation. Maven's compiler ran beside the last five. Nothing larger was measured.

| | Worst wait | The upgrade took |
|---|---|---|
| With loans | 1.23, 1.05 and 1.24 s | 91, 95 and 88 s |
| Without | 0.88, 0.83 and 0.81 s | 85, 83 and 78 s |

Loans stay on, as a stopped partition costs far more. In the one run that was looked at, the worst second came early in the first wave, where loans and the drain's own handoffs overlap.
Lending only after the drain was not tried.

## What is left

- It needs feature level 6, so the upgrade to this release has none.
- A plain `drain` lends nothing: `StalledPartitionStoriesTest.aPartitionOutlivesAFaultWhileADrainedMemberIsDown` is still expected to fail.
- A stand-in may share a zone with another member, so the further fault may be a node, and not a zone.

**Tests.** `UpgradeStoriesTest.everyPartitionOutlivesOneMoreFaultWhileAWaveIsDown`, whose three cases fail without loans, and the three tests after it. The last of them,
which empties or switches off a node at random moments, passed 60 seeds, of which it keeps 4.

# A move's proof is written at the seal, and its gates are never stored

## The proof

A report must show both sides, but it is read after the source has deleted its copy, and often after its disks are gone.

| Option | Verdict |
|---|---|
| Keep the source until someone has run a report | Doubles the disks for as long as people take, and the report cannot be repeated |
| Print the digests in the target's state beside the source's | They are one fold of one log, so the check could not fail |
| Record the source's sums in the seal's fold, and read the target's files | Chosen. It costs one pass over a partition's chunk sums and group offsets at each change of cluster |

Retention goes on after the seal, so the record also adds up what expires. Otherwise every report would show a loss within a week.

The first test of a changed byte passed `verify`. The scrubber, which starts 10 s after a node does, had repaired the block between
the change and the check. For the same reason an inspection never retries a partition that it has found damaged.

## When a pause holds

The status used to call a cancelled move settled once no route showed a plan. During a failover a plan could be committed and not
yet announced, or still on its way, and the partition then moved after the operator had been told otherwise. Waiting for a while would
only have made that rarer. Now each partition left on the source commits the pause's id, after which it refuses the older plans. It
costs one entry for each of them.

## Gates

A gate could have written `PAUSED` to the catalog. It would then need a flag to tell it from an operator's pause, a writer that is
alive to lift it, and a working catalog at the worst moment. It is instead a function of what a node sees. The target's controller
obeys it, and any node can explain it, even when the whole target is down. Two nodes on different sides of a cut may give different causes.

## Copying first

It reuses the plan: a flag holds the seal back, and the leader repeats the plan without it. A plan that may last for hours would
have kept the source from replacing a dead member, so such a plan yields to a repair, and its copy starts again.

## A lost cluster

`abandon` makes up the seal that the lost members never wrote, from the best shadow. Rather than have survivors ignore the lost nodes,
it raises the index, leg and epoch past anything that those can have reached. The ordinary rule that a later leg wins then retires them
if they return.

The first version insisted on hearing every survivor, and we believed that two operators would then pick the same copy. They need not:
a copy that catches up between two polls ties with the best, and wins the tie. A story forked a partition that way. The catalog may be
among the losses, so no log can decide. Numbered ballots would be forgotten in a restart. So each round claims every survivor and then
asks each again, and a node serves only its latest claim, which needs nothing on disk.

Random seeds, added late, failed 5 times in 6,000 and then 6 in 8,000, for four more causes:

| Cause | Remedy |
|---|---|
| The keeper announced its made-up leg, crashed, and made up another with the same number | It is on disk before anyone hears of it |
| Survivors knew the route of a seal that named them, but none had the seal. `abandon` saw nothing amiss, and the leg never opened | `Stranding` judges by the copies too |
| Survivors had lost the seal's commit in a crash, and their floor kept them out of the leg before it | The same |
| A slow move's copy rate went on pacing rebalancing, and nobody could change it after retirement | Retirement ends the limit |

A store's removals last only until its next start, which is harmless while every record is a fact. Offsets that `abandon` gives out again
break that. Removing again at each start, from the journal, fails where a snapshot has left a hole, so the store got a durable `erase`.
That was not enough, as one more seed in 8,000 showed: a survivor that had deleted a later copy than the best stored its records again
when it replayed its journal. Such a node now takes a checkpoint first.

Two first guesses were wrong:

- The asked node's own routes seemed enough. But routes are soft state, and only leaders announce them. After a restart that node knew
  only the first leg of a partition that had left for the lost cluster, listed no loss, and left it without a leader. Survivors now also
  give their tombstones, and the node that takes the partition over uses its own route if that is later.
- Each copy said from where it was whole up to its end. Copies that filled each other's holes then lost history that they had between
  them, and a follower with a hole, if it answered a moment after its leader, made acknowledged new writes look lost. Each now lists
  what it holds, and nothing written after the crossing is given up while its leg survives.

## Details that the manual leaves out

These are as of 0.11.0.

### Heaps and gates

A move is refused, and one that is under way waits, while any of these holds. `--accept` does not override them.

| On a target node | Exceeds |
|---|---|
| Its own state, and its share of the routes, offsets, producers, groups and scheduled messages that are to come | Half of its heap. Three quarters, if the target has as many nodes as the source, and as large heaps |
| The state of one partition from a larger heap | An eighth of its heap |
| A batch that a moving topic's `max.message.bytes` and the source's heap allow | [A 48th](../docs/limits.md#one-request) of its heap |
| A stored scheduled message, whose size is known to within 4 MiB | The same |

| The gate closes while | `--accept health` opens it |
|---|---|
| So many target nodes are [nearly out of disk](../docs/operations.md#when-a-disk-fills-up) that the rest cannot spread the replicas | no |
| The target's heaps are too small | no |
| No source node is within reach | no |
| Live writes wait longer than [`--max-wait`](../docs/migration.md#waves) | no, but `move limit` raises it |
| The source has [stranded clients](../docs/migration.md#stranded-clients) | no, but `--accept clients` does, if given while it is closed |
| The target's live, undrained nodes cannot spread three replicas over its zones | no |
| Several target nodes are down, and over a third of them | yes |
| A partition on the target has no quorum | yes |

# One plan of memory

**State now fits the heap. Load does not:** its shares are in the plan and added up, but are still more than the heap.

## The problem

Some thirty classes each divided the heap by themselves. The shares in the manual came to about 1.4 times a heap of 2 GiB.

## What the sum really is

Every share is now a constant of `HeapShare`, and `MemoryPlan` computes them once. That step changed no limit.
The first guess was that overlaps would explain most of the excess. Only two shares count another's bytes: uncommitted writes are among the logs' entries,
and the groups that a node loads are its coordinators. Two more are outside the heap. The manual had also left many out. In MiB, with every share at its limit:

| Heap | State | Caches | Load | All, in heaps |
|---|---|---|---|---|
| 256 | 349 | 34 | 498 | 3.4 |
| 2,048 | 2,727 | 192 | 3,330 | 3.1 |
| 4,096 | 5,207 | 288 | 5,700 | 2.7 |

These are sums of limits, not measurements. Limits that count things use estimated sizes, and the 128 bytes for a fetch session's partition are a guess.
Most budgets also admit one item of any size, which no sum here includes.

## Options

| Option | Outcome |
|---|---|
| Shrink every share until the sum fits | Not built. All would fall to under a third. See below |
| Shrink limits when the collector reports a full heap | Not built. After a young collection G1 counts old garbage as used, so a healthy node would slow down. After a full one it is late |
| One account from which every budget borrows, above a part of its own | The right design for load, and open. Over twenty budgets on several threads would have to count into it, on each message's path, and it needs runs at full size |
| One limit on all state together, above which each kind's limit falls | **Chosen** for state |

**Why shrinking fails.** Of 2,048 MiB, the collector, the node itself and its caches take 412. State cannot have less than half, as earlier releases let a move fill that much.
That leaves 612 for load. Requests in flight and log entries have 384, and those two carry a node through a handoff or a lagging member. A batch of 32 MiB in each of
its ten stages is 320 more. Nothing is then left for twenty other shares, so either the largest batch or the room for a move would have to go.

## The limit on state

`StateRoom` sums a node's state once a second. From half of the heap, the node says so to the others. Its limit on each kind is then an eighth,
and so is the realm's on partitions. So the kinds that filled it stop, by the refusals that they already had, and a small kind still grows.

State thus ends near 0.6 of the heap, where it could reach 1.33. That is below the three quarters that a move to equal heaps allows.
With the collector's tenth, the node's 15 MiB, the catalog and the caches, it leaves load at least 11 MiB of 256, 343 of 2,048, and 883 of 4,096. At 128 MiB it does not fit.

- The bound is as soft as its parts. Offsets stop at one and a half times their limit, producers at about twice, and a repair brings its replicas regardless.
- Only growth is refused, so stored state starts as before. The checks before a move are unchanged.
- A node with 2 GiB, 3,600 replicas and 24,000 routes can reach its limits on producers, offsets and scheduled messages at once, with 807 MiB.
- **Cost.** A node that is over half full, and worked, now refuses newcomers of its large kinds. A group's known members are held only to the groups' own limits. At first they were not, and as the lower limit comes at once, each with over 500 bytes of metadata was refused at its next rebalance.

The first version refused every new partition. `SmallHeapIT` failed, as a node that groups had filled could not create its first topic.
Two other rules were dropped on paper. "A kind's limit is what the others leave" turns equal shares into a ratchet, as each replica below the mean may grow.
Freezing each limit when the node fills would freeze that of coordinators at nothing after a restart, before they have loaded.

**Tests.** `MemoryPlanTest` has the sums, and expects the one with load to fail. In `FullStateStoriesTest`, partitions and offsets fill a follower. Without the limit, all 1,800 offsets were taken.

## Requests that travel as a barrier

Thirteen requests shared `Request.Barrier`, and eight classes told them apart by its fields. New messages would have needed a feature level,
while an old node takes an unknown barrier for a plain one. So the wire is as it was, and `BarrierRequest` decodes it to records. A request that is no barrier allocates nothing for that.
`DataService` only dispatches now, to `BatchService`, `CommitService` and `BoundsService`. Twelve seeds gave the same trace hash before and after.
A batch passes one more object, which is in the partition's working set. That was not timed.

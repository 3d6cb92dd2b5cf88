# One queue of handoffs

**Problem.** Nine planners sent plans, most at a pace of their own. Those paces fell as a realm grew: an upgrade's drain of 24,000 partitions took 190 s.
A move was gated by its sources' waits, so [at the full rate](where-the-time-goes.md) ninety idle targets took 27 partitions in 70 s. After each stop it started gently again.
Nothing bounded the partitions that were half moved, and no leader returned to a restarted node while a move ran.

**Decision.** Planners propose. `HandoffQueue` ranks the proposals, and sends each when its nodes have a place in their windows. A completion frees a place.

| Window | Size | Held until |
|---|---|---|
| A leader hands over; a node takes; the cluster | 8; 16; 128, or 4 a node | The next leg opens |
| A node takes leads (`LeadWindows`) | A 32nd of what it leads, counting an eighth of its share more. Down to a tenth of that as its loop or link fills | 100 ms after that, for the clients |
| A node copies, for balance or a reassignment | 16 | The release |
| A node is half moved | 32, or half a target's share of leads. No limit while there is room | The release |
| A full leader, or a full majority, in a move or for balance | None, if the giver has room | It has room |

[Weak nodes](moves-round-weak-nodes.md) have since changed four of these, and the rule for a source that is short of disk.

Each priority may always have one handoff under way at a node, so none starves. A round proposes about an eighth of all partitions for each priority, and [some for each leader](bugs/some-handoffs-starved-the-rest.md), so the walks of a move or a drain do not multiply with its size.
A drain needs no controller, and keeps a window of its own.

## Choices

**The clients' cost.** A handoff ends in the realm before its clients have followed, so completions alone would flood a cold process. The window of leads is a part of what a node leads already.
That doubles its load in about 3 s, and needs no state: a warm node goes on at full pace after a stop or under a new controller, and a restarted one starts gently.

**Should leaders run ahead of the copy?** With 80 TB it takes hours, and only a lead that goes relieves a source's loop. But a half-moved partition is stored twice.
So leaders run ahead while the target has half of its disk and link spare, or while the source's loop or link is nearly full. They do not while the source is short of disk alone, as only a release relieves that.

**When to replace a dead member** (`Repairer`).

| | 3 s | 60 s |
|---|---|---|
| `away`: worst wait, s | 1.8 | 1.8 |
| `kills`, two seeds | 4.3, 1.7 | 4.3, 1.7 |
| A second member dies 10 s after the first | Writes go on within 3 s | They had not resumed when the story gave up |

It stayed at 3 s, and has since [grown with a node's seats](waiting-for-a-restart.md). The worst waits come before either time, and a stand-in copies nothing, so a minute saves only handoffs. The 4.3 s were a producer's, which knew no leader and then dialled, and were not traced.

**A partition that is due to move** goes first once a member is down, and a plan that is under way needs no repair. The source does not hold its repair back for the move, as that would lengthen the time at risk.

**`ReturnPace` stays.** It is a window already, and its rests are for Kafka's followers.

## Figures

Worst waits in the model, in seconds, of one seed each. The first column is 0.9.0. The queue was first run by itself, and then with credits and the new pace of copies, which have their own part in the gain.

| Scenario | Before | The queue, as first built | With the rest, before the last change below |
|---|---|---|---|
| `depot` | 0.16, in a move of 15 s | 0.12, in 10 s | 0.17, in 10 s. Two more seeds: 0.13 and 0.08, for 0.09 and 0.13 before |
| `tenth` | 1.2, in 37 s | 1.3, in 40 s | 1.3, in 28 s |
| `away` | 5.8 | 2.2 | 1.8 |
| `shared-disk` | 53 | Over 50; 23 with the sources' windows | 1.2 in the first minute, with 320 half moved |
| `kills` | 10.3 | | 4.3, and 1.7 on another seed, in 40 s |
| `disk-90`; `weak-disks` | 5.0; 6.7 | | 0.7; 0.7, in 40 and 45 s, with a third moved |
| `northwind` | [6.2](a-model-of-load.md) | | 3.9 in 25 s, in which half of the partitions changed cluster |

On real processes, with 24,000 partitions and four busy cores for all nodes, one run each:

| | Before | Now |
|---|---|---|
| An upgrade's drain of one of four nodes, with 12,000 seats | 190 s, projected | 22 s. Leads go at 800 a second, and so do loans |
| A node is away for 8 s: from when it serves until leads are even | 86 s, with its seats replaced | At most 26 s, for a node that is alone in its zone |
| A move of four nodes to four | 128 s | 15,000 partitions in 96 s, with the cores full. The worst wait was 0.3 s |

## What failed

- **The targets' room alone did not bound the half moved.** On a shared disk the backlog was in the sources' stores, while the targets showed room, and 1,900 of 2,400 partitions were half moved.
- **Balancing went round in circles.** A round proposed A to B and then B to C. B's window was small and C's wide, so B lost leads as fast as it got them. Now a node only gives or only takes in a round.
- **A window that never closes overloads a weak target.** Writes waited 4.9 s. **One that closes for any full node** held a target of three nodes up for good.
- **Looking at waiting proposals was the controller's largest cost**, as each look built a route.
- **Bounding every source with a busy disk kept a full one from relief.** On real machines a tenth of Northwind then moved at 9 handoffs a second, behind a source with 2% of its loop spare.
  Bounding only sources on a target's host missed the model's shared disk, and 2,060 were half moved. Now the disk must be clearly the scarcest, and `shared-disk` stays at 320. That has not run on real machines.
- The guess was that the group shards needed a cost of their own. Spread among the rest, they need none, and it was that cost that ended a move at one a second.

## Details that the manual leaves out

These are as of 0.11.0.

### Priorities

[Its planners](control-state.md#the-controllers-duties) only propose handoffs. One queue sends them (`HandoffQueue`), in this order: repairs, rescues from
stopping or slow members, relief of a node, an upgrade's loans, returning leaders and seats, a move, reassignments, and balance. Each node has a few under way, and a completion frees a place (`Windows`).
Every priority keeps one place, so none starves.

### The pace of a move

Each node has a few handoffs under way, and begins the next as one ends. Partitions go first if their leader is full or has most left, or a member is down.
`move status` names the node and resource that the next ones wait for.

| A handoff waits while | Because |
|---|---|
| Its leader is handing over 8 partitions (128 if it is overloaded), or a new member is taking 16 | A node that is short of anything takes longer, and so gets fewer |
| Its next leader has just taken a 32nd of what it leads, or less if its loop or link is over half used | Clients need time to follow. A new node thus doubles its load about every 3 s |
| Its next leader, or most of its next members, have under 15% of their loop, disk or link spare, and the source has twice that | The partition is better where it is. Other nodes take a full one's seats and leads if their disks and heaps have room, so a weak target ends with less than its share. The last few percent of a move go on if they fit in what is spare. `move back` and `--accept health` do not wait |
| A target with a busy disk or link has its limit of half-moved partitions: 32, or half as many as a target will lead | Those depend on both clusters. So with a long history, leaders follow the copy, unless the source needs relief sooner |

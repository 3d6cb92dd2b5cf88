# A simulator that runs the production code

## The problem

Baton has its own replication protocol, so no library's record of use stands behind it. Its worst bugs need several faults in one
order, within milliseconds of a seal or an election. Real processes reach such orders rarely, and cannot repeat one.

## The design

The simulator came with the core, and its needs shaped the rest. No other kind of simulator was built, so there are no figures for one.

| Choice | Why | What it costs |
|---|---|---|
| It runs the production core, storage and coordinator, and fakes only time, the network, the disk and clients | A bug that it finds is the product's, and torn writes meet the real journal | `core` and `groups` may have no thread, clock, I/O or randomness of their own, which `ArchitectureTest` holds. That counted against [Ratis](legs-not-a-raft-library.md) and against [a protocol loop for each core](one-protocol-loop.md) |
| One thread, one timeline and one seed | A failure repeats, with a trace if asked. `SeedsTest` checks that tracing does not change a run | No race between real threads can show. A seed's run changes with the code, so a failure is kept as a scripted scenario |
| Each storm uses a random subset of faults, and also aims them within 5 ms of a protocol step | The steps are short, and random times would seldom hit them | The steps to aim at are chosen by hand |
| Invariants are checked as events happen, and every storm must be followed by a recovery | A protocol that stops is safe, so safety alone proves little | Faults must stay within the fault bound. One run in ten goes beyond it, and is asked only for safety |
| Counts of rare steps, and 21 mutants that each remove a safety rule | A sweep that passes should show what it reached, and that it could have failed | The patches must follow the code, which has taken several commits |

`scripts/simulate --seeds 1200001..1201500 --threads 6` simulated 26,086 s in 86 s, on 8 shared cores of an AMD EPYC virtual machine.

## What it found

| Seeds | Bug |
|---|---|
| The first 1,000 | [One wiped disk stopped a new partition for good](legs-not-a-raft-library.md) |
| The first 3,000 | [Two ignored messages, each of which hung a move](links-and-resets.md) |
| 100,000 | A silently wrong batch could spread until no node had its chunk right. Resets could feed on their own traffic. A search for the highest timestamp raced with a trim |
| One in 100,000 | [A first leader went on leading beside an elected one](first-leader-beside-an-elected-one.md) |
| Not recorded | [A repeated commit rewound an acknowledged offset](commits-in-the-partition.md) |
| One run in twenty, once those destroyed a cluster | Partitions that `abandon` overlooked, and a copy rate that outlived its move |

## Where it misled

- It charges nothing for computing or for a full network. So it passed wide runs with faults that
  [real machines](a-thousand-nodes.md#what-real-machines-found) showed at once.
- The two leaders looked like a harmless lost report, and broke no invariant. Only the demand for recovery showed them.
- Random storms do not notice the removal of floors, which takes more old disks than a storm restores. A scripted scenario does.
- Its checks were sometimes too strict. They had to learn that an overtaken commit may be refused, that a finished move may be paused,
  and that a retired disk refuses to start.
- Its groups never join, as Kafka's classes draw classic members' ids [with no hook](group-coordinator.md). So membership is left to
  unit tests and real processes, and it took a reading of the code to find [a late leave](late-leaves.md).

## Details that the manual leaves out

These are as of 0.11.0.

### Faults and schedules

| Where | Faults |
|---|---|
| Network | Lost, doubled, late and reordered messages; one-way and two-way cuts |
| Processes | Pauses, slow CPUs, kills, power losses and clock jumps |
| All nodes at once | Too little CPU, too few disk operations or too few packets; windows of credit as small as one entry |
| Disks | Slow, failing, full, torn, emptied, restored from a backup with or without the node noticing, with flipped bits, or with a bad journal beside a whole store |
| Clients | Lost replies, and abandoned requests that are carried out much later |

A failing seed leaves its faults and operator steps in `target/schedules`. `--shrink` drops those that it does not need, and says under how many timings the rest fail.
Keep the file in `tools/sim/schedules`, which `ReplayTest` runs under four timings. If few of them fail without the fix, write a story instead.

The `*StoriesTest` classes script named histories under the same invariants, with `Scenario`. Among them are
[25 failures that other brokers had](../tools/sim/known-failures.md). Each patch in `tools/sim/mutants` removes one
safety rule, and names the test or the seeds that then fail. `tools/sim/mutants/run` checks that they do, and `scripts/lint` that each patch still applies.

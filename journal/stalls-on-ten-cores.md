# Stalls on ten cores

These runs traced the waits that were left [on seven](stalls-on-seven-cores.md). They led to four fixes: of [the heirs' elections](bugs/one-heir-wins-every-election.md),
of [retries](bugs/retries-queue-one-by-one.md), of [an adoption's pace](bugs/adoption-ignores-kafkas-waits.md) and of [long turns](bugs/long-turn-loses-leaders.md).
**`stress-kill` still misses the 3 s, and its control does not.** No run had a violation, a rebalance or a failed send.

Nodes and load shared 10 cores of a 32-core Intel Xeon virtual machine, whose other cores and one disk had other work. Its speed varied: Kafka's worst wait in a quiet
second went from about 40 ms to 20. Builds were trained. Each row is one run, in order, and many had a warm-up of 15 to 25 s.
Unless a row says otherwise, `stress` jobs had `--scale 0.03 --rate 24000`, and four nodes moved to five.

| Fixes | Job | Worst wait, s |
|---|---|--:|
| None | `stress-kill` | 20.7 |
| | `stress` | 3.3 |
| | `stress-kill` under a profiler, for 22 s, and not checked to its end | 6.1 |
| | `adopt --load depot --scale 0.2` | 3.5 |
| Elections and retries | `stress-kill` | 5.0 |
| | `stress-control --rate 60000` | 2.6 |
| | `stress`, at 90,000 for its first 30 s | 12.2, and 3.2 once the backlog was gone |
| | `stress-fan-in` at its full size, three nodes to five | 1.4 |
| | `stress-counts --producers 40000 --producer-partitions 1 --rate 5000`, four nodes to four | 8.6, and 7.4 in a storm after the release |
| And the estimate of Kafka's waits | `adopt` as above | 3.0 |
| | `upgrade --load depot --scale 0.2` | 0.1 |
| And paced copies | `adopt` | 1.5 |
| None | `adopt` | 1.6 |
| All four | `stress-kill` | 5.0, and 1.3 after its first storm and kill |
| | `stress-kill-control` | 2.3 |
| | `stress --rate 36000` | 1.9 |
| | `stress --rate 54000` | 1.6 |

At 90,000, which is 150% of the highest rate that was seen to stay within 3 s, the move stopped after 20 handoffs and said why. It went on 5 s after the load fell, and no node lost a leader.
That surge had no control. The last runs had a faster host than the control at 60,000, so their rates are less than 60% and 90% of what fitted then.

In three of the last four runs, 31 to 57 of the load's resets of offsets failed. The two examples that were read had `UNKNOWN_MEMBER_ID`.
That fits [a LeaveGroup that never came](stranded-clients.md#a-leavegroup-that-never-came), but was not traced.

## What is left

**Cores.** In a storm the sources' loops ran on 1.6 to 2 cores and waited for 1 to 1.3 more, where they had used 2.8 to 3.5 before the move. The compilers of all processes took about 3,
and the targets' cold loops 1.2. One source then answered 2,000 to 3,000 writes a second, against 5,800 before. The profile of its loop was flat.
A kill gives two heirs half as much work again at that moment. The repair of its seats and its restart on the same cores follow.

**40,000 producers** all reconnected twice, with no listen overflow, and none of 397,866 batches in flight was stored twice. Each needs about eight requests,
and four full loops answered some 45,000 a second. That is the 7 s. The move had stopped.

`YieldingStoriesTest.aStormAndAKillInMidMoveMakeNoWriteWaitThreeSeconds` shows such a want of CPU, and is expected to fail.

| Option | Why it was not built |
|---|---|
| Stop a move whenever nodes are full, however short the waits | On shared cores a half-moved realm costs the most, so it might never end |
| Hold back the repair while the heirs are full | Partitions would have two copies for longer |
| Space fetches further while writes queue | [An earlier try](oldest-first.md#retries-that-lost-their-place) gained nothing |

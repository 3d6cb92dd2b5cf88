# Kills in mid-move stall writes for tens of seconds

**Open.** One fix was tried, and taken back.

**Found by** `scripts/measure stress-kill`, on commit e295d360.

**How it showed.** On 32 quiet cores, six nodes moved to nine at `--scale 0.1 --rate 60000`. Writes waited 34.6, 6.4 and 18.1 s, and with no move 2.5, 2.0 and 2.3 s.
No run had a violation. **The cause of those waits is not known.** What follows was traced on eight cores, where the control misses the 3 s too.

## On eight cores

Four nodes moved to five at `--scale 0.03 --rate 36000 --warm-up 20s`, and shared 8 cores of a busy AMD EPYC virtual machine with the load.
Each row is one run, and each move was stopped before its end.

| Build | Job | Timed, s | Worst wait, s |
|---|---|--:|--:|
| e295d360 | `stress-kill` | 131 | 42.4 |
| | `stress-kill-control` | 109 | 79.5, and 57 for writes that were due before any fault |
| | `stress-kill`, under a profiler | 33 | 35.7, and 25 for those |
| A write counts one more unit of work for each 16 KiB, not 2, at the port | `stress-kill` | 41 | 26.8 |
| The same, and the port gives the protocol loop four times as much at once | `stress-kill` | 41 | 30.0 |

In the first run:

- The cores were full before the move, with 0.3 to 0.6 of them idle. After the first kill the sources' protocol loops got 1.4 to 1.8 cores, not 3.2, and the nodes' compilers took up to 2.
- The killed node's 200 leaders went to only two of the other three. Those answered 700 to 3,300 Produce requests a second, down from 8,000, and the third about 6,000.
- Once admitted, a write took 0.1 to 0.3 s on average. So the long waits were at the heirs' ports, and behind them in the clients. No sign of a stuck partition was seen.
- The killed node was back after 12 s, but led nothing for 12 s more, and then only 32 partitions until the next source was killed. Meanwhile the heirs made hundreds of handoffs
  inside their cluster, each with a copy of history, as a node's seats are given away after 3 s.
- The move had stopped after 9 handoffs. It stays stopped while the sources' writes wait, though its handoffs would take work from them.
- The disk was not short: a flush took 0.1 to 0.3 ms.

**What was tried.** In the profile, checking and appending producers' writes were about a tenth of an heir's loop. `Admission` counts a full batch as nine small requests,
so the guess was that it starves writes just when their batches grow. The last two rows test that. Single runs of different lengths show no gain for certain, so neither change was kept.

**Wrong guess.** That a starting node takes connections before it answers, as the wait of 6.4 s read `connect 2002 5980`. The port is bound only once the node serves, and a
batch [keeps the label of its last obstacle](one-heir-wins-every-election.md).

**Not tried.** To put off a dead node's repair while its heirs are full, to give a restarted node its leaders back at once, and to let a move go on from full sources to targets that have room.

**Test.** `YieldingStoriesTest.aStormAndAKillInMidMoveMakeNoWriteWaitThreeSeconds` is expected to fail. It shows a want of CPU, and may not show what happens on 32 cores.

# The room of a loop

**Problem.** A node's spare loop was the share of time in which the loop had no work. On real machines that was under 25% at a third of what a node can carry, as a loop with more to do gathers more in each turn.
So half-empty nodes counted as full. Handoffs to them ran at a tenth of their pace, restarted nodes got no leads back, and nobody relieved a node that had lost half of its cores.

**Evidence.** Fifteen real machines at 90,000 messages a second, through a whole timetable. Each sample is 3 s of one node, and cells are medians.

| The loop's lag, ms | Samples | Occupied, % | Cores stolen, % | Writes over 100 ms, % |
|---|--:|--:|--:|--:|
| Under 2 | 1,348 | 77 | 4 | 0 |
| 2 to 4 | 608 | 89 | 5 | 0 |
| 4 to 6 | 320 | 91 | 12 | 2 |
| 6 to 8 | 170 | 91 | 16 | 8 |
| 8 to 12 | 181 | 84 to 91 | 16 to 29 | 14 to 25 |
| 12 to 16 | 137 | 87 | 29 | 40 |
| 16 to 30 | 166 | 84 | 34 | 54 |
| More | 18 | 81 | 43 | 83 |

Occupancy says nothing of the waits, and the lag says nearly all.

**Decision.** `Room.loopPercent` is the largest of three figures. `Headroom` and its average, which were a second measure of the same things, are gone.

| Figure | Why |
|---|---|
| The occupancy's fourth power | It is 52% at 10,000 writes a second, and 81% at 25,000. A loop whose queue is at its senders has little lag, and shows only here |
| Lag / (lag + 2 ms), up to the occupancy | A queue's delay, solved for its load. A node is full from 12 ms |
| Lag against 10 ms and a third of the CPU's percentage | As before: the loop waits for a core |

Lateness is still expected of a node with half of its loop spare (`Shortage`), which is the same occupancy of 85% as before.

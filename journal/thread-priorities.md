# The protocol loop goes first

**Problem.** On real machines the protocol loop waited for a core 28% of the time, on hosts that were a fifth idle. It queued behind client loops, stores and compilers of equal priority.
A late loop makes heartbeats, votes and acknowledgements late, and so makes a busy node look like a failing one.

**Answer.** A node raises the nice value of its client loops by 5, and of its stores and compilers by 10 (`ThreadPriorities`). Lowering the loop's own would need a privilege.

## What Linux does

Since 6.6 a waking thread takes the core only if it has had less than its share, and has the earliest deadline. Weight improves both.
Since 6.12 a thread may also ask for a shorter slice, which ends the running thread's protection, but only for a waker that has had less than its share.
Weights count within a control group, or within a session where Linux groups those. So the node as a whole keeps its share beside other services and containers.

## Measured

One node with two client loops on two cores, 30,000 one-record requests a second, and Linux 7.3. Settings took turns for 2 s each, four times. Figures are percentages of the time, from `schedstat`.

| Setting | Loop runs | Loop waits | Journal's writer waits | Both client loops wait |
|---|--:|--:|--:|--:|
| All equal | 41 | 27 | 11 | 51 |
| A slice of 0.5 ms for the loop and the writer | 41 | 27 | 5 | 53 |
| Stores and compilers at 10 | 42 | 27 | 11 | 52 |
| **And client loops at 5** | 43 | **12** | 10 | 60 |
| And the short slice | 42 | 11 | 5 | 58 |

The same beside a process that never sleeps, with two rounds, while the node still compiled:

| That process is in | Client loops at | They run | The loop waits |
|---|--:|--:|--:|
| The node's session | 0; 3; 5 | 59; 56; 63 | 60; 34; 32 |
| Another session | 0; 3; 5 | 49; 53; 52 | 63; 40; 24 |

So the client loops lost no CPU to it. Many such processes in the node's own group would take more from them than before.

On real machines at 150,000 a second the gain was smaller: a source's loop ran 74% of the time and still waited 20%, where it had waited 27%. Their network's own threads are not the node's, and keep their weight.
The short slice has not been tried there.

**Wrong guesses.** That the slice was the remedy: a loop that is nearly half busy has mostly had its share when it wakes. It halves the writer's wait, which is about 0.1 ms a sync, but needs a raw system call
whose number differs by processor, so it was left out. And that stores and compilers were what the loop waited for: on a warm node it is the client loops.

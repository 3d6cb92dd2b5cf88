# A node that falls behind sheds leads by itself

**Problem.** Among 150 real machines, a few always lose 40 to 60% of their cores to their hosts, for half a minute or more. Such a node carries a third to two thirds of its load.
[At the full size](northwind-on-real-machines.md) that made every long wait that was traced, with or without a move: 15 s at node 1047, and 31 s at node 2074.

Two mechanisms should have relieved them, and neither did.

- **The slow node.** There is one at a time. Four others were named in turn while 1047 waited for 30 s, and each of those lost all its leads, though two were keeping up.
- **The controller's offload.** It waited for 3 s of waits over 1 s, took an eighth every 3 s, and wanted an heir with 25 points more room. By the share of time with work, no healthy node had that. It took 2 of 2074's 280 leads in 45 s.

**Decision.** The node hands leads over itself, as a drain does (`LeaderOffload`), and [room is measured differently](room-of-a-loop.md).

| Question | Rule |
|---|---|
| When | Its loop or link is short, and writes have waited over 0.5 s for 0.5 s. Or its store or port has pushed back for 3 s |
| How many | A queue's wait grows each second by the part of the load that is not carried. That part goes, and a third of the rest. Then again each second |
| To whom | Members whose own writes are prompt, each up to what it has spare beyond its reserve. So an overload of all nodes moves nothing |
| For how long | It says that it is overloaded for 5 s, which each relapse makes four times as long, up to 80 s. Then the balancer gives leads back, until its loop is full |

## Figures

Worst waits in the model, in seconds: twelve nodes at 15,000 a second each, of which three at a time keep only a part of their cores. `weak-hosts` is the second row.

| Cores left | The controller's offload | A third each second | Sized by the wait's growth |
|---|---|---|---|
| 22% | 7.3 | 4.2 | 4.6 |
| 28% | 5.0 | | 2.3. With later changes to room, three seeds each: 2.9, 2.9, 2.7, and 3.0, 2.2, 3.1 |
| 20%, on one node | 3.2 | 3.3 | 3.2 |

The first three columns are one seed each. Sizing ended the first 10 s of weakness a second sooner, and did not lower the worst wait.

**What is left.** A client learns of a new leader only from the answer to a request, and that request is in the queue. So the wait at the handoff, about 1.5 s, is paid once more.
A node with a fifth of its cores cannot keep 3 s that way.

**Wrong guesses:** that weak nodes were named too late. They were not named at all, as the one place was taken.
And that only a *full* protocol loop should count. `weak-hosts` then waited 3.8 to 4.3 s, as the client loops starve first.

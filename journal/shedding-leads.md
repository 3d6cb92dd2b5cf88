# A node that falls behind sheds leads by itself

**Problem.** Among 150 real machines, a few always lose 40 to 60% of their cores to their hosts, for half a minute or more. Such a node carries a third to two thirds of its load.
[At the full size](northwind-on-real-machines.md) that made every long wait that was traced, with or without a move: 15 s at node 1047, and 31 s at node 2074.

Two mechanisms should have relieved them, and neither did.

- **The slow node.** There is one at a time. Four others were named in turn while 1047 waited for 30 s, and each of those lost all its leads, though two were keeping up.
- **The controller's offload.** It waited for 3 s of waits over 1 s, took an eighth every 3 s, and wanted an heir with 25 points more room. By the share of time with work, no healthy node had that. It took 2 of 2074's 280 leads in 45 s.

**Decision.** The node hands leads over itself, as a drain does (`LeaderOffload`), and [room is measured differently](room-of-a-loop.md).

| Question | Rule |
|---|---|
| When | Its loop or link is short, and its writes' mean wait has been over 0.3 s for 0.5 s. Or its store or port has pushed back for 3 s |
| How many | A third each second, and up to two thirds as fast as the wait grows. Each is sealed after one lap, however long |
| To whom | Members with shorter waits, each up to what it has spare and to 1.75 even shares. Half of its peers must qualify, so an overload of all nodes moves nothing |
| For how long | It says that it is overloaded for 5 s, which each relapse makes four times as long, up to 80 s. Then the balancer gives leads back, until its loop is full |

## What real machines did to it

The model passed every form. Each of the first two was worse on 150 machines than no shedding at all.

| Form | What happened | Change |
|---|---|---|
| By the longest wait. Spared for a minute, also as an heir. Offers withdrawn after 1 s | 55 of 60 cold nodes shed in the warm-up, so none could be an heir. A weak leader's laps took longer than its offers lasted. It kept 574 leads for a minute, and writes waited 47 s | Seal after one lap, wait 5 s, and shed only while half of the peers have room |
| The same with those changes | Among twelve machines, one that lost 45% of its cores shed 300 leads in a second. Among sixty, writes that were held or forwarded set off the next shedding, 1.5 times a second. Strong nodes came to lead 1,100 and said that they had room, while their producers queued for 20 s on a full network | The mean wait, and a limit on an heir's share |
| As above | A fifth to a half as many sheddings, and until the way back no node led over 700. See [the runs](northwind-on-real-machines.md) | |

The limit is a trade. With 1.5 shares the model's small `weak-hosts` waited 3.1, 2.4 and 2.4 s, with 1.75 it waited 2.0, 2.0 and 2.1, and with 3 it waited 2.4, 2.2 and 2.6.
The whole scenario, in which three more nodes then weaken, waited 3.7 and 4.6 s with 1.5 shares, 3.9 and 4.5 with 1.8, and 2.4 and 2.8 with 3. The model's heirs have no hidden queue.

## The first form, in the model

Worst waits in the model, in seconds: twelve nodes at 15,000 a second each, of which three at a time keep only a part of their cores. `weak-hosts` is the second row.

| Cores left | The controller's offload | A third each second | Sized by the wait's growth |
|---|---|---|---|
| 22% | 7.3 | 4.2 | 4.6 |
| 28% | 5.0 | | 2.3. With later changes to room, three seeds each: 2.9, 2.9, 2.7, and 3.0, 2.2, 3.1 |
| 20%, on one node | 3.2 | 3.3 | 3.2 |

The first three columns are one seed each. Sizing ended the first 10 s of weakness a second sooner, and did not lower the worst wait.

**What is left.** An heir that then loses its own cores sheds late, since its peers are near their limit: 6 s late, in the one case that was traced.
A client learns of a new leader only from the answer to a request, and that request is in the queue. So the wait at the handoff, about 1.5 s, is paid once more.
A node with a fifth of its cores cannot keep 3 s that way.

**Wrong guesses:** that weak nodes were named too late. They were not named at all, as the one place was taken.
And that only a *full* protocol loop should count. `weak-hosts` then waited 3.8 to 4.3 s, as the client loops starve first.

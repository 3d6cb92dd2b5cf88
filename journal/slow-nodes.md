# A node that is slow, but not dead

Today's design is [one rule](#one-rule). The sections before it tell how its parts were found.

## The problem

On real machines at 90,000 messages a second, one source node was starved by its host. It answered heartbeats, so it kept its partitions, and writes
waited 15 s. On one machine, a node that ran for 10 ms in every 200 did the same. Failure detection knew only up and down, and it gave a node that said
it was short of CPU *longer*.

## Who judges

| Option | Why not, or why |
|---|---|
| The node reports its own loop lag | Blind to its disk and its links, and a starved node is the last to act |
| The controller compares write waits | The controller may be the slow node, a follower has no write waits, and a plan needs the slow leader to commit it |
| Time each append and its acknowledgement | A clock read and a look-up for each message |
| **Neighbours probe each other, and every node counts their charges** | Ten small messages a second for each link, none when idle. Needs neither the slow node nor a controller. Chosen |

A peer is late only beside the judge's other peers. That one rule covers a judge that is slow itself, and a cluster that is slow as a whole.

Using the drain's states for a slow node was tempting, as older builds would have honoured them. But a drained node that dies keeps its seats for five minutes,
counts as safe to stop, and holds up an upgrade. Slow nodes die often, so slowness is a verdict of its own.

## What real processes showed, and the simulator had not

Three source and three target nodes, 240 partitions, 4,000 messages a second from light clients, on a 32-core machine whose load was 50 to 80 from other work.
Each row is one run, with one node running for 10 ms in every 200 for 15 s. The first three builds were not trained, and had no move and no target.

| Build | Worst write | Worst delivery | Afterwards |
|---|--:|--:|---|
| 0.1.0, at 10,000 a second | 16.3 s | 16.8 s | For as long as the fault lasts |
| Probes, handoff, election and throttle | 16.4 s | 16.4 s | The same |
| A link that flaps keeps its probes' ages; a node that is behind all peers closes its clients | 4.1 s | 7.1 s | As the control after 4 s |
| 0.1.0, trained, in a move, with the victim at a higher priority so that it gets its 10 ms | 4.6 s | 5.4 s | 2 to 5 s throughout |
| As the third, under those conditions | 3.2 s | 4.5 s | As the control after 5 s |
| The node closes its clients at the first charge, before anything else; three faults in two runs | 2.2, 1.1 and 1.7 s | 3.7, 1.8 and 3.3 s | As the control after 5 s |

Why deliveries take up to 1.5 s longer than writes has not been traced.

Wrong guesses:

- **That the node would stay up.** A collection of 20 ms takes it 400, so its links go down and up every two seconds. Each time the first version forgot the probes
  that were out, and the verdict came after 15 s.
- **That taking its leads away was enough.** It lost them within a second even before, by failover. The wait belongs to the requests that lie in its sockets,
  and stock clients wait 30 s for those. Only the slow node can free them.
- **That it could hand over.** With the verdict in 0.6 s, it then fell silent for two seconds. The likely cause, not profiled, is that counting charges, sealing and
  stepping down had never run in that JVM: 100 ms of class loading takes it two seconds. So it closes its clients first, and counts a second later.
- **That four times the others' wait was proof enough.** With every simulated disk slow, one that had a few syncs in a row was found slow. Lateness now counts
  a quarter while the others are late too.

A slow disk hardly showed in 0.1.0 either, since two followers commit without the leader's own sync. With 5% of its packets lost, the worst write was 0.8 s on both builds,
but 0.1.0 went on waiting 0.3 to 0.7 s in every second, and this build under 0.1 s after 4 s. With about 19% lost, single TCP connections backed off for 7 and 30 s, which no server can mend.

## The throttle

[Credit](credit.md) has replaced it. A link keeps its order, and its window is 16 MB. At a twentieth of a core, a second of entries takes a follower many seconds to read, and the news of its deposal
lies behind them. Dropping entries at the receiver would break the links' rule that nothing is lost without a reset, and a node cannot tell by itself whether all are
overloaded. So the sender holds back what no quorum needs, from the first overdue probe. Its gain was shown only in the simulator, where a follower that reads a third of what there is hears news in under a second, and otherwise not for ten.
The first version gave an allowance for every reply, however late, and so could keep a queue for ever.

## A verdict that did harm

On 15 real machines at 90,000 messages a second, a healthy loop is 65 to 85% busy and peers wait 100 to 300 ms for it at times. The first rule (80 ms, five times running)
judged cold targets again and again, and each evacuation made the next node slow: writes waited 6.8 s in a planned move, and 30 s at 150,000 a second.

| Option | Why not, or why |
|---|---|
| A higher bar for all, such as 500 ms | A node with 10 ms in every 200 answers probes in 200 ms until its backlog builds, and a slow disk never passes it |
| A verdict for a share of the leaders | Every user of the verdict would need to know the share, and nobody knows it in advance |
| **Weigh a wait by the CPU time that the loop got** (`Evidence`), and let the balancer take an eighth at a time from a node that is only overloaded (`Relief`) | Chosen. Three planned moves and moves back then had no verdict and no client error. `Relief` has run only in the simulator |

That made the true verdict late: 2.2 s, with waits of 4 to 6 s. **One turn of a starved loop lasts seconds**, and three things waited for its end. Its standing, which went on
saying that it was busy, is now taken in passing when a beat is overdue. Its closes, which cross to the client loops with the rest of a turn's output, are sent at once.
And it no longer waits to read a charge before it closes.

Deliveries waited longer than writes since they were held for a commit. Those commits ended when the starved node's link went down, seconds after its leaders had gone:
a call that was forwarded to it was tried again only at a reset. Now it follows its partition, and live nodes free the starved node's clients as they do a silent one's.

## On real machines

The first rules judged a node by waits of 120 ms. On `tenth` at 90,000 a second they took a busy node for a slow one, its heirs became slow in turn, and a planned move waited 7.3 s.
With a node's share of CPU as evidence, three moves and three moves back waited 1.4 to 1.9 s at most. A starved node then cost 4.1 to 6.3 s, as its last report still said that it was busy.
Once it reported in mid-turn, it cost 2.5 to 5.0 s. In the traced runs its peers judged it after 1.6 to 2.6 s, and clients spent up to 2 s more connecting to it again.

## From five seconds to two

Each row is one move of `tenth`, in which a source and then two targets ran for 10 ms in every 200. The machines differ between rows.

| Build | Worst waits, s | What was left |
|---|---|---|
| The standing is also *sent* in mid-turn; a plainly starved peer need not be four times as late as the rest; it is deposed at once; it stops listening | 3.6, 2.1, 2.7 | The verdict came after 0.6 to 0.8 s. The 3.6 s was a fetch at a partition's new leader, probably reading history from the slow node |
| Slow holders are asked last. The Kafka layer has moved to the client loops | 2.1, 3.8, 3.4 | Client loops heard of it only after their own long turn, and the protocol loop's turns were now too short for the mid-turn rule |
| Client loops read a flag; a lasting lag counts too. The launcher inlines as usual | **30.9**, 1.9, 3.9 | A few producers never saw their close. In the last, the heirs' compilers took over a core each for 5 s |
| Connections end with a FIN, and are closed 2 s later. Less inlining | 2.0, 2.0, 2.0 | Closing 2,000 connections at a twentieth of a core, and clients' back-off |

Wrong guesses:

- **That the standing was late because it was taken late.** It was taken in time, and lay in the outbox until the turn's end.
- **That turning clients away is cheap.** Accepting and closing each one's retries took the starved node 2 to 3 s. The kernel refuses them for nothing.
- **That a faster close can only help.** A close with bytes unread is a reset, which TCP never repeats, and the machines' tunnel drops packets in a burst. We did not capture the lost resets, and the cure has had one run.

## Disks and links on real machines

A busy peer was allowed 1 s, or any wait, whatever its cause. Now a loop that keeps its beat has no such excuse for a sync of 400 ms, or for that wait while it is nearly idle (`OBSTRUCTED`).
A node whose link is 700 ms behind counts as starved, since forwarding its clients' requests keeps the link full. The first run had only three eighths of the load, and the second lost its final report.

| Fault | Before, s | After, s |
|---|--:|--:|
| 20 disk operations a second | 5.5 | 1.5 |
| 300 ms of delay | 3.0 | 3.4 |
| 5% of packets lost | 1.8 | 1.1, on the two load hosts whose earlier maximum did not hide it |
| 50 Mbit/s | 14.1 | 3.5 to 7.9, and the load had not drained 10 s after its end |

Delay is left alone. From outside it looks like a busy node that is behind with its reading, and evacuating those is what once made each heir slow in turn.

## One rule

Counting every neighbourhood's accusations let [a large realm](the-full-rate.md) evacuate many nodes at once, and each made its heirs late. A gate for each neighbourhood (`ReactionBudget`) could not bound that.
Now a cluster has one slow node at most, by construction. `Evidence`, `Suspicion` and `ReactionBudget` are gone.

| Part | Rule |
|---|---|
| Witness (`Lateness`) | A neighbour is late beyond 120 ms, and 8 ms more for each percent of CPU that it uses. That must last 1.2 s, or 0.8 s for a disk, unless it says itself that it gets no CPU |
| Judge (`SlowNodeJudge`) | The controller, and for the controller the lowest other id. It needs two witnesses, a node four times as bad as all others but a tenth, and room at over two thirds of them |
| Verdict (`SlowNodes`) | In the judge's state. It lasts for a probation of 5 s, which each relapse multiplies by four, and lapses with its judge |
| Earlier builds | Their accusations count as reports, and two make a verdict where no judge has one. Below level 12 each node repeats a verdict as an accusation, so that they follow it |

### Silence

In the model of load, the elections without a verdict came from TCP. A full network drops packets, a connection's pauses double, and 0.6 s pass with nothing heard.
The old patience needed most of a neighbourhood to be full, so a lone weak node had none. And then it was 5.4 s for a dead node too.

| Option | Verdict |
|---|---|
| 1.5 s for everybody | Each freeze in a calm realm would cost a second more |
| A multiple of the longest recent gap | The first gap has no history, and one pause would slow the next failover |
| Heartbeats by UDP | Needs a change to every firewall |
| **1.8 s where something is short, and 5.4 s only while another node hears the peer** (`Patience`) | Chosen. A node that nobody hears is now missed within 2.5 s in an overload too |

A node that loses most of its CPU or network at one instant, while all had room, still falls silent before it can say so. So does one whose every thread stalls for 0.6 s.

In the simulator, with one seed, a leader among six nodes was replaced after these seconds. In the last three rows the realm has more load than it can carry.

| Realm | Kill | Freeze | Dead disk | Sends nothing | Hears nothing | Cut from its followers alone |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 0.0 | 0.6 | 1.2 | 0.6 | 0.5 | 0.6 |
| Full loops | | 2.0 | 1.7 | 2.0 | 2.0 | 5.6 |
| Short of CPU | 2.2 | 3.4 | 5.5 | 3.6 | 3.5 | 6.2 |
| Short of disk | 1.8 | 3.5 | 5.8 | 3.5 | 2.4 | 4.5 |
| Short of packets | 0.5 | 2.3 | 2.2 | 2.3 | 2.4 | 5.6 |

### In the model of load

One seed each. Other changes to flow control came in between, so only the second row shows this rule alone.

| Twenty nodes at 600,000 a second, four weak at a time, with a storm | Elections | Verdicts and hang-ups | Worst wait, s |
|---|--:|--:|--:|
| 0.9.0 | 220 | 1 and 1 | 9.1 |
| The rule's first form, with no limit on a link's queue | 160 | 1 and 1 | 9.7 |
| With credits | 0 | 0 | 12.1 |
| And eight peers, the queue of handoffs and threads' priorities | 0 | 0 | 6.6 |

Twice that rate with no weak node, `surge`, `ramp`, `packets-90` and the three `weak-*` had no election, verdict or hang-up. `kills` had one verdict on a target whose disk was full of its own copies,
while three of eight others lacked room. So room is now needed at two thirds, and not half. It had one again while a disk's used-up credit counted as lateness, so only a loop's does.

### On real processes

`scripts/measure slow-cpu`, `slow-disk` and `slow-link` with `--scale 0.02 --rate 10000`, four nodes to three, and the data in memory. Each job had ten cores of a quiet 32-core machine, and the builds took turns.
Runs were cut short 25 s into the move, before their final checks. Cells are worst waits in seconds.

| A tenth of | 0.9.0 | This rule, with the other changes to flow control |
|---|---|---|
| CPU | 8.2, 2.8, 23.4 | **19.4, 15.6, 16.4** |
| Disk | 1.6, 1.4, 1.5 | 1.5, 1.4, 1.1 |
| Packets | 4.9, 5.3, 5.4 | 4.8, 5.2, 5.1 |

The CPU's row had four causes. With so few cores, `baton local` gives nodes no client loops, so their nice value was none.

| Cause | Now |
|---|---|
| The node read its verdict up to 22 s late, and until then nothing kept its port closed for more than 3 s | It stays closed while the node is behind all its peers and expects the verdict. Adding 3 s at each such look kept nodes that all starve closed for too long |
| It had one chance to hang up ahead of its verdict, which a moment's lag of any peer used up | It tries until it has done so |
| One turn of the loop, which read each peer's backlog, took 18 s. The closes waited for its end, as in 0.9.0 | Clients of the protocol loop are dropped in mid-turn |
| The accepting loop hid the port, and was starved too. A dropped client got in again 125 ms later, and waited 18 s | The protocol loop hides it |

These runs had `--scale 0.01 --rate 1500`, and four cores of a machine whose load was 40 to 100 from other work. The quiet machine's runs were not repeated.

| Build | Worst waits, s |
|---|---|
| 0.9.0 | 13.6, 22.3 |
| Before these changes | 8.4 |
| With a first form of the first two | 19.0 |
| With all four | 11.2, 3.4, 4.6, 6.3 |

In the run of 11.2 s, connecting to healthy nodes took 1.5 s too. The long turn is still there, and the port can open for a while if the node's peers seem late as well.

### What stayed

| Mechanism | Without it |
|---|---|
| Electing a slow node's leaders away (`SlowPeers`) | Among busy peers, a starved node and a choked one still led after 4 s |
| `HedgedCommits` | [Deliveries waited 3.75 s for 0.28](commits-in-the-partition.md#a-slow-link) behind one slow link, which has one witness and so names nobody |
| `LeaderOffload` | Nothing moves leaders off a node that is full of connections, or off a second slow node. For a lone node with half the CPU that it needs, it gained nothing in 10 s: writes waited 6.2 s, and 6.3 without it |

That lone node answered probes in time, as credits keep its queue at the senders. So a witness also reports the only neighbour whose credit has been used up for a second, if its loop is full.
With a first form of that, the node was named after 4 s, the worst wait was 4.6 s, and waits were normal after 8.

On real machines, nodes whose writes waited 40 ms on average called themselves overloaded, as one wait of 150 ms in each second was enough. It now takes waits of a second, or a loop that is 75 ms late.

### Wrong guesses

- **That only a verdict should let a node hang up.** The verdict came after 0.5 s, but the starved node read it 7 to 8 s after the fault, behind all that its peers had sent. So one with almost no CPU
  still hangs up by itself, if by its last news it is about to be named. Nodes that all lose their CPUs at one instant, under load, can each believe that.
- **That any node which is 2 s behind may be named though the others are full.** In an overload of CPU the worst off is that far behind. Only a link, or a disk among quick ones, outweighs a want of room.
- **That an overload ends for all at once.** The last node to drain its queue had an idle loop and late replies, and passed for a choked link. A loop now counts as the cause for as long as its mean is high.

## Details that the manual leaves out

These are as of 0.11.0.

### Thresholds

Lateness alone deposes nobody and closes nothing. An overloaded node keeps serving, and its port [pushes back](../docs/limits.md#back-pressure).
Once its writes have waited over 0.5 s for as long, it [hands the leads that it cannot carry](shedding-leads.md) to members with room, and gets none back for 5 s, or after relapses up to 80 s (`LeaderOffload`).

Each node probes the peers with which it shares partitions, and reports one that is lastingly far later than the others, or alone out of credit (`PeerLatencyProbes`).
The controller names at most one node of its cluster **slow** (`SlowNodeJudge`), and one other node may name the controller. The rule has three conditions:

- Two neighbours report it.
- It is four times as late as every other node, or gets a quarter of their CPU. One node in ten may be as bad.
- Over two thirds of the others have room in what it lacks, which a node that is 2 s behind can outweigh. Its neighbours can take its connections.

A slow node hands its leaders over, and its clients follow. If it is too slow even for that, they are elected away (`SlowPeers`). One with almost no CPU, or a full link, also closes
its Kafka port until it has caught up with its peers (`Starvation`). The verdict stands until the node has been well for 5 s, which each relapse makes four times as long. A second slow node waits for that, or for a minute if the first is well.

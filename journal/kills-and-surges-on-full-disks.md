# Kills and surges on full disks

**Problem.** A move with kills on disks at 90% [waited 3.6 to 4.0 s](moves-round-weak-nodes.md#one-machine), and two properties of the model are still expected to fail. All figures here are the model's.

## Kills

`kills --disk 54 --thin 200 --seconds 30`, with worst waits in seconds.

| | Seed 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| 0.11.0 | 4.0 | 4.5 | 5.1 | 3.9 |
| A killed node's close follows its last envelopes | 1.9 | 1.9 | 3.3 | 2.1 |
| One writer until the backlog is half way | | | 2.3 | |
| Dropped: and a pre-vote waits for no sync | | | 2.8 | |
| 0.12.0, which also [waits for a restart](waiting-for-a-restart.md) and sheds for a disk | 1.6 | 2.2 | 2.5 | 2.3 |

**The first step mends the model, and not Baton.** There a close overtook envelopes that waited in the socket, which then brought the link up again. So a killed node passed for a silent one.
Elections began 0.55 s late, and producers were led through [the steps for a silent node](silent-nodes.md), which showed them no leader for up to 3 s after the election.
That may be why the model's kills were [too gloomy](a-model-of-load.md#against-the-measured-runs), and what the [4.3 s](one-queue-of-handoffs.md#choices) were. It also shows what those steps cost a producer that has backed off.

**The second is Baton's.** On a target, copies give the store a small backlog. At any backlog it wrote with four threads, for a whole pass of 4 s. The journal had a fifth of the disk, so 2 MB took 200 ms,
and one vote took 1.5 s to sync. But a backlog slows no write until it is half way, so until then there is no reason to take the journal's share. No test holds that figure.

An election has two syncs in a row, and that of the pre-vote guards nothing but the choice of a candidate whose disk works. Without it the worst wait was no better, and ten partitions of a sound node had elections. That was not traced.

**The measured misses are not all explained by this.** The 4.0 s came at the first kill, on sources, with loops 73 to 87% busy on a host with 16% idle. The 3.1 s on short packets were not traced.
The 3.02 s on weak disks were at a target that kept its leads, which it [now sheds](upgrades-short-of-room.md#causes). The model waits 0.9 to 1.5 s there with or without that, in three seeds each.

## A surge

Three nodes with disks of 61 MB/s get twice their load for 20 s. One seed.

- **`NO_LASTING_COLLAPSE`** wants the backlog served by second 35, and waits were normal at 54. The disks were nearly always over 90% busy, with nothing but live writes, at 4,400 bytes a message.
  That is at most 41,600 a second, and the realm did 41,100. The property takes the best 5 s for what could be served, and in those the store's buffer takes what the disk cannot.
- **`GOODPUT_NEVER_FALLS`** has the same peak, about 50,000, so even a steady rate would be 83% of it. And the rate is not steady: one node fell to 58%.
  A checkpoint waits for the store's pass that is under way and then for its own, 5 s each. The journal's backlog rises to 0.8 meanwhile, though the store keeps up, and credit slows by that.

So the reasons that the tests gave, that one node starves, no longer held. To pass, a node would have to refuse bursts that its buffer can take, which is what carries it through a storm.
[A pace by the backlog's mean](credit.md#what-failed-and-what-was-not-built) was tried before. Starting each pass together with a checkpoint should halve the swing, and was not built. Both checks are unchanged.

## Which rules have a test

Each of these has a patch in `tools/sim/mutants` that takes it out, and that a test was seen to catch.

| Rule | Taken out |
|---|---|
| Live writes first | Copies mind the disk; the store gives way to the journal; the store's pace; the port's own credit; the rank of former members |
| One queue with budgets | The window of leads; the spread of heirs; the wait for a restart, and its exception |
| No cascade | Patience in an overload; refreshing only the clients concerned; the order of logins |
| 3 s | The room of stand-ins; shedding for a disk; the wave's early return |

No test held the window of leads before. **The order of priorities has no mutant:** the queue's stories pass with it reversed, and so did a story of a repair beside a move,
in which 17 partitions moved during the repair in place of 7.

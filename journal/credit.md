# Credit

**Problem.** A full node could slow only its own producers, who bring a third of its bytes. It went on following, so the node that was furthest behind served almost nobody
([the model](a-model-of-load.md#what-it-shows)). Former members and standbys were fed like members, and a move could not go back over a full link, as its shadows never gained.

## The design as built

| Part | Rule |
|---|---|
| `Intake` | A node returns credit to all feeders in one order: once its loop has taken an envelope up, its journal has synced it and `StorePace` allows. Its own leaders are one more feeder |
| `LinkCredits` | The word is the last envelope that is done, so a loss leaks nothing. It travels with the Acks. A build that lacks it is taken at what it has confirmed |
| `Window` | Each feeder has one for each rank. It becomes what the node returns in the rank's time, plus a floor, as in FAST TCP |
| `Rank` | Live copies bear a queue of 300 ms, spare copies 125 and background 50, beyond the link's round trip. So a lower rank shrinks to its floor first, whether the link, loop, journal or store is short |
| `FeedCredit` | A member gets spare copies. It gets live credit if the quorum needs it, if it has consumers, if another member is drained, or if all members are short |
| `StorePace` | With a backlog, credit returns at the node's recent rate, times two at its start and zero at its limit |
| `UrgentHandoff` | For a way back or a drain, the next members get live credit, and a partition takes one write for each two that its next members store. After 3 s the shadows skip ahead |

A write needs its leader's credit to start. Without a quorum's it waits in the log, and its port's limit on unanswered writes holds back the rest. So one peer without credit blocks no port.

Former members and standbys get small entries together, every 100 ms. On real machines their loops had stayed 62 to 82% busy in a hold. What that saves has not been measured: the model charges by the entry.

**How far a member may lag.** No write waits for a third copy. It may lag as far as the log is kept, and is shown out of sync after 10 s. Then it gets at most one snapshot in 30 s.
When all members are short, third copies have the rank of the port, so the lag stops growing: at four times the load it stayed under 200 simulated entries for each leader, and nobody was left behind.

## Results

One seed each. "Credit" is its first version, beside the pacer of background work and the store's first changes. "All" adds the queue of handoffs, the store's giving way to the journal, and the rest of this entry.

| Scenario | Before | Credit | All |
|---|---|---|---|
| `disk-90 --control`: worst wait, s | 2.9 | 1.8 | not run |
| `weak-disks --control` | 3.1 | 2.4 | 0.8 |
| `shared-disk` | 29 | not run | 0.9 in the move's first 100 s |
| `halved`: worst wait; normal again at second | 45; not by 100 | 41; 66 | 21; 52 |
| `surge` | 71; not by 150 | 54; 92 | 40; 78 |
| `ramp`: a node's lowest 5 s, of its peak | 14% | 32% | 24% |
| `ramp`: the nodes' means in the overload, in thousands a second | not recorded | 9.3 to 15.5 | 11.1 to 12.7 |

On real processes, with writes of 24 Mbit/s on a link of 20, all writes were back 31 s after `move back`, where they had not been after 90 s. With spare credit alone that took 83 s, and with live credit
but writes slowed only after each long lap, 57 s. These are single runs on a busy machine.

**Two targets are missed.** Nodes now get even shares, but not steadily. A store's backlog rises until each checkpoint ends and then drops to nothing, on all nodes at about the same time, and the rate swings with it.
Thinning adds to that, as a full batch stands for 1.6 MB: with a fifth of the thinning the lowest was 52%, and with cores short in place of disks 70%.
And waits end 12 to 26 s later than the backlog could have been served at the best rate of any 5 s, which such a disk does not sustain.

## What failed, and what was not built

| Try | Outcome |
|---|---|
| A pace that follows the backlog's mean over 4 s, at two gains | No steadier (30 and 35%), and 7% slower |
| No rule for when all members are short | A member whose peer is overdue gets live credit anyway. Waits were a tenth to a third longer, and lags up to half as long again |
| Floors of 64 KiB for spare copies | On a link of 50 kB a second, news waited 1.4 s behind them |
| Equal overdrafts for the port and each peer | Where entries are larger than windows, every peer has one out, and the port got a third of its share. It may now have three |
| Weights by all neighbours | A move trebles them, which starved the links between members |
| Background yields only to a queue | A backlog makes none until it is half way. Former members kept 10% of the shared disk, and writes waited 3.4 s |
| Feeding a former member whatever is spare | It kept a queue of 50 ms on its link, so the copy of history stayed at its floor, and the release never came. One that lags for 5 s now rests for 30 |
| A snapshot as soon as the member is not short | Leaving it behind is what ends its shortage. It got one every 2.5 s |
| Writes wait for a lagging member while their leader is short | Not built. After one hiccup the leader's own backlog would keep it short, at the weak member's pace |
| The receiver divides a fixed pool by priority | Not built. It needs a size for each link's length, and does not see a queue on the link |

The journal's stop of all acknowledgements, and a follower's refusal beyond it, stay as last resorts. Commits spend none of their leader's credit, and an earlier build's leaders wait for none.

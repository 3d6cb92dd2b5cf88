# The link between regions

**Problem.** A new cluster is often in another region. [Copies yielded](background-pace.md) to the link's delay, but used 57% of it, and writes still waited 4 s.
With live writes at half of the link, a hold made deliveries wait 153 s. Nothing limited the link as a whole.

## The design

| Part | Rule |
|---|---|
| `ClusterLink` | Each node counts what it sends to another cluster, and what it fetches from there, by kind. A round trip of 10 ms makes the link *distant*, and that or a limit makes it *scarce* |
| `LinkShare` | Under a limit, each node says in its state what it uses and whether it wants more, and works out its own share by max-min fairness. Entries get what heartbeats and calls leave, then consumers' reads, then copies. Each kind keeps 2% |
| `AnswerPace` | The holder sends each answer at the reader's rate, which the reader changes while it is under way |
| `SpareRate` | On a long link, the first fall is 15% whatever the queue, and the rate regains that in a time that follows the round trip |
| Standbys | Their entries keep to such a rate too. Their credit alone bore a queue of 50 ms and a burst of 1 MB for each pair of nodes |
| `HolderOrder` | A copy asks on its own side first, once for each chunk, and again when a node comes up there. A deposed leader stops crossing |
| `KeptReads` | What a consumer has read across the link goes into the store, while a copy is under way |
| Compression | The holder compresses its files' blocks, and `packs` keeps them as they come. What is still in the holder's memory goes as it is |
| `Patience`, `Dialer` | A distant peer's silence may last eight round trips longer. TCP's limits grow by its own round trip. A former member that has been down for under 3 s still counts as a copy |
| `LinkTerms` | Over a scarce link, history is copied first |

| Other ways | Why not |
|---|---|
| The controller deals out the limit | It would lapse, or stick, while the controller is down, and each change would cost a round of messages |
| An equal share for each node | The last large partition would get a 90th of the link |
| The holder keeps the limit | Requests would wait there until they timed out, and then go by the link between the two nodes |
| Each node scales its rate by the limit over the sum | States of resting links are up to 5 s old, so it would swing above the limit |
| A short queue for the standbys' credit | Credit returns after a sync, so a slow disk would pass for a full link |
| Compress the whole answer on the transfer loop | `packs` would expand it and compress it again |

## Results of 0.11.0

[Later changes and figures](using-a-long-link.md) have their own entry.

`scripts/measure regions` on 20 Mbit/s, with three nodes on each side, 10 to 30 MB of random history in batches of up to 1 MB, and stock Java clients in the old region.
All shared four cores of a busy machine with compilers and tests. Waits include the hold. Each figure is one run.

| Round trip; live writes | Worst write, s | Worst delivery, s | Use of the link |
|---|--:|--:|--:|
| 0.10.0: 80 ms; a sixth | **4.3** | **6.2** | **57%** |
| 0.10.0: 80 ms; half | 2.1 | **153** | 73% |
| 30 ms; a sixth | 0.3 | 0.6 | 73% |
| 80 ms; a sixth | 0.7, 0.6 | 1.4, 1.2 | **68, 67%** |
| 150 ms; a sixth | 0.7 | 1.4 | **61%** |
| 30 ms; half | 0.5 | 1.6 | 89% |
| 80 ms; half | 0.8, 0.6 | 2.2, 2.7 | 87, 87% |
| 150 ms; half | 1.2 | **9.5** | 78% |
| 80 ms; a sixth, with the link halved for 30 s | 1.0 | 1.6 | 72% |
| The same with a source killed, under a limit of 1.5 MB/s | 0.6, 0.5 | 1.7, 1.4 | 105, 102% of the limit |

The runs of 0.10.0 had 80 and 40 MB of history. Under the limit, use is the most that nodes sent in any 10 s.

**At 150 ms and half of the link, deliveries miss 3 s**, and the cause is the consumer. With no hold and no packet lost they also waited 6.5 s, against 9.5 s with one. Java's `receive.buffer.bytes` of 64 kB lets a connection
carry about 430 kB a second there, and each needed more. With `-1` the wait was 3.9 s, after packets were lost while nodes sent under a fifth of the link. Both runs with a hold came before standbys gave way at once.

**The link's use misses 70% in short moves at 80 and 150 ms.** It is about 75% in their first halves. It then sinks, probably as nodes run out of partitions and the rest take about eleven delays of the feedback to double their rates.

## What each step gained

| Step, at 80 ms | Before | After |
|---|---|---|
| Standbys keep to a rate, with the pacing below and the copy first: worst delivery at half of the link | 153 s | 2.7 s |
| They give way at once: no gain was shown | 2.7 s | 2.2, 2.7 s |
| Every answer is paced, its rate can change, and the first fall is small: use at a sixth | 47% | 71% |
| The same: packets lost for 50 MB | about 790 | 84 |

## Wrong guesses

- **That a slower rise would be enough.** Use fell from 57 to 47%. A read was paid for by the size of the last answers, so two large batches could come side by side, each at the full rate, and keep it for seconds.
- **That the queue's length says how far a rate is too high.** A few percent fill a router's buffer before the first fall shows, so each fall halved the rate, often twice.
- **That both ends' lateness should come off the queue.** With librdkafka, 150 MB and nodes short of CPU, the copy then kept the link full, and a write waited 4.0 s, against 2.0 s on quiet cores.
  Now at most 5 ms comes off. On crowded cores writes then waited 1.5 s in the copy, and 4.0 s before it, with the link idle and a source short of CPU. Only the second runs at 80 ms without a fault have this change.
- **That the hold caused the waits at 150 ms.** The control without one waited too.

## What is left

- The reads under way when a leader changes cross again, and so does all that a dead leader had alone.
- If a leader's disk is low, each of its followers crosses for what the other does not have yet.
- Nodes that are cut off from each other, but not from the other cluster, each take the limit for their own side.

## Details that the manual leaves out

These are as of 0.11.0.

### What the limit counts

To leave room for other users of the link, give `--link-rate` to `move start` or `move limit`. It needs feature level 13, and passes to later moves between the two clusters.
Live entries come first, then consumers' reads, then copies, and even the last copy waits. Heartbeats, forwarded requests and a handoff's last entries count, but never wait. Clients' own connections do not count.

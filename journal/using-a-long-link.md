# Using a long link fully, and within its limit

**Problem.** After [the first design](regions.md), nodes at times sent 125% of `--link-rate`. Short moves used 61 to 68% of a link, and the model's move of 40 s took 43 to 48. A pause discarded what was half copied.

## The limit

The kill was blamed, and was not the cause. Three runs alone stayed at 101 to 105%, but six of nine that shared five cores reached 111 to 117%.
A trace of each node's share showed why. A batch of 1 MB is paid for in advance, and then takes 4 to 6 s. Its reader waits for nothing meanwhile, so it told the others that it was content, with a use that decayed to 24 kB/s.
One node then took 635 kB/s of 760, while two answers went on at 296 each.

| Change | Why |
|---|---|
| An answer under way counts as wanting more | The cause |
| Answers run 10% ahead of the share, not 25% | It bounds what an error in the accounts can cost |
| What a lost holder may have sent of an answer is charged | It was refunded. Without this, the story reaches 100.1% on a link that counts no headers |
| Answers that cross together divide one rate | Each had the whole |

With the first three, six such crowded runs reached 95 to 96%, and with all four, three more reached 91 to 96%.

## The use

Rates change by factors, so they never become equal: one trace had 100, 215 and 500 kB/s. Nodes therefore finished far apart, and the others needed 4 s each time to find the room.
The first overshoot, which had been suspected, cost less than that.

| Step, each on top of the last | The model's move, s | Seeds |
|---|--:|--:|
| Before | 48 | 1 |
| A node's rate passes to the others when it ends, and comes from them when it begins (`FellowCopiers`) | 43 | 5 |
| A start watches the load only while it tries the link: 2.4 s for 4.8 | 39 to 41 | 5 |
| Half of the last fall is taken back once the queue is gone | 37 to 41 | 8 |
| The first rise is half as fast. The most packets lost fell from 455 to 86 | 38 to 39 | 8 |
| In place of that half: a quick rise to the middle between the peak and the low, as in BIC TCP | 37 to 39 | 8 |
| Answers that cross together divide one rate | 37 to 39 | 4 |

The last two matter with real TCP. At 150 ms, several answers of a node came side by side, so the queue outlasted four falls: the sum of the rates went from 3.8 to 0.3 MB/s, and took 10 s to return.
With the quick rise it took 3 s, and with the divided rate it fell only to 1.6. One run each, with 30 MB, used 65, 68 and 67% of the link all the same, as the rise and the last checks take 10 s of 40.

## A pause

A plan that copies first now stays, marked as paused (level 14). The mark is in the partition's log, so no report that was on its way can start the handoff after the pause has returned.
The source's controller sets it at any change of the move, and the target's takes it up again through its gates, with the same nodes. Entries still reach those nodes.

A model tester showed the first version to be wrong: no compaction pass is made while a partition has a plan, so a pause kept deleted values for as long as it lasted.
A paused copy now gives way to compaction, more replicas, a drain or an upgrade.

## Results

`scripts/measure regions` on 20 Mbit/s, with three nodes on each side, random history, and stock Java clients in the old region. Waits include a hold of 15 s.
**CPU was short:** two runs and other work shared five cores, which were 2 to 20% idle in all but two runs. The host stole up to 0.9 cores, and the link ran up to 47 ms late.

| Round trip; live writes; history | Worst write, s | Worst delivery, s | Use, % | Plan : true time, s |
|---|--:|--:|--:|--:|
| 30 ms; a sixth; 60 MB | 0.4, 0.4, 0.4 | 1.1, 1.3, 0.6 | 84, 88, 86 | 56:50, 54:49, 56:51 |
| 80 ms; a sixth; 60 MB | 0.6, 0.7, 0.7 | 1.2, 1.8, 1.4 | 83, 79, 82 | 55:53, 55:54, 55:53 |
| 150 ms; a sixth; 60 MB | 0.8, 1.0, 1.0 | 2.1, 2.2, 1.4 | 74, 73, 77 | 54:63, 61:69, 53:62 |
| 30 ms; half; 15 MB | 0.8, 1.2, 0.3 | 1.7, **5.1**, 1.4 | 92, 91, 94 | 71:62, 63:64, 80:60 |
| 80 ms; half; 15 MB | 0.7, 1.2, 0.9 | 1.6, 2.4, 1.5 | 88, 89, 89 | 54:76, 74:85, **45:69** |
| 150 ms; half; 15 MB | 1.1, 1.1, 1.3 | **12.6, 14.1, 8.8** | 88, 86, 87 | **55:95**, 83:92, **54:94** |
| 80 ms; a sixth; 40 MB, the link halved for 30 s | 0.6, 1.4, 1.5 | 1.2, 1.8, 2.0 | 80, 82, 83 | |
| 80 ms; a sixth; 30 MB, a source killed, a limit of 1.5 MB/s | 0.5, 0.4, 1.0 | 1.0, 0.8, 1.1 | 101, 100, 107 of the limit | 43:47, 44:51, 42:44 |

The histories are larger than in the runs of 0.11.0, so the use is not comparable with those. With 30 MB it was 73% at 80 ms, and **67%** at 150.

## What misses

- **Deliveries at 150 ms and half of the link.** The consumer's three connections each need 420 kB/s, and a receive buffer of 64 kB carries about 430. Its wait grows as leaders move, and stays when the copy has ended:
  with no hold, 7 to 8 s while nodes sent 0.02 MB/s and no packet was lost. With `receive.buffer.bytes=-1` the worst waits were 2.9 and 4.3 s, and 5.7 with no hold.
  In that last run 110 packets were lost after the move, while nodes sent 0.01 MB/s to each other, so the clients' own traffic overflows the link's buffer. Pacing the answers to distant consumers might help, and was not tried.
- **One delivery of 5.1 s at 30 ms** is not traced. Its cores were 2% idle, and the link's buffer of 30 ms dropped packets as in the other runs.
- **The plan at half of the link.** The history was 25 MB when the plan counted it, and about 37 MB at the start, by the bytes that crossed: the trials of the plan and the start take some 15 s of writes. The rest is the rate, 0.43 MB/s for 0.58, which is a small difference of two large figures.
- **The plan for JSON under a limit** said 19 s for 32 to 34. Its samples left out large batches, and the newest of those cross uncompressed. Samples now include them, which was not measured again.
- **With librdkafka and 150 MB, on nodes that are short of CPU,** writes waited 7.9 and 3.3 s. In both runs nodes named each other as short of CPU, and there were 85 and 115 elections. A third run, in which none did, waited 1.7 s, and 0.11.0 waited 1.6 s in such a run.
  Why those elections were held is not traced, and 0.11.0 was not run on cores as full. Two later runs on full cores waited 3.4 and 4.2 s. Side by side on a quieter machine, this build waited 1.4 and 1.6 s, and 0.11.0 waited 1.1 and 1.4.

## A fault of the emulated link

`link.c` stamped packets with a reading of the clock from before its wait for a core, so some crossed early: a plan showed 62 ms for 80. It now reads the clock for each packet. The first run at 150 ms, and perhaps that at half of the link, came before that.

# An upgrade by zones, short of room

**Problem.** With disks at 70% and one node at half of that, writes [waited 4.8 and 10.8 s](short-of-room-measured.md). On nine real machines they [waited 6.3 s, with 403 elections](northwind-on-real-machines.md).
The model had no upgrade. It now has `upgrade`, on such machines, and `weak-upgrade`, on such disks.

## Causes

1. **The 10.8 s were the job's.** Its time limit killed the upgrade's command with all its children, and the restarted nodes are among them. Three small runs showed 6.5 to 8 s at that moment. The limit now spares servers.
2. **Stand-ins overloaded the others, with no weak node at all.** With a zone out they store half as much again, so 70% became 105%. A node took seats until it was full, but room is a mean over seconds, and 500 seats are lent in one.
3. **The wave stayed drained until all copies had ended.** So the overload lasted for as long as the overloaded nodes took to copy.
   On 18 real machines that step never ended, as the owners of lent seats copy nothing before they return.
4. **A leader with a short disk kept its leads.** It shed only once its store was half way to its limit, and only to heirs with disk to spare. But an heir stores those partitions already.
   Meanwhile the drain gave it half as many again, and its leaders fed it with live credit, so its own producers were not admitted for 5 s.

## Each change

Worst waits in `weak-upgrade --thin 200`, in seconds, over the first 50 to 70 s. Each figure is one seed, and the rows add up. The second and third also had the drain's preference, which was dropped.

| Change | No weak node | One with half a disk | The same with `--thin-partitions 20` |
|---|--:|--:|--:|
| None | 8.7 | 23.6, in 100 s | 4.7 |
| A stand-in needs room for its part of the whole wave. The rest of its room is for partitions with a weak member | 0.8 | 5.4 | |
| The wave returns once it is renewed, and the next waits for the copies | | 2.8 | |
| A partition with a slow member gets a stand-in that is full, too | | 2.7; 2.9, 2.5 with the two dropped rules below | 7.4, 5.7, both in the drain |
| A leader sheds for its disk | | | 2.4, 2.2 in the drain |
| Also to heirs with busy disks, whose writes wait a quarter as long | | | 1.5, 1.6 in the drain |

| Dropped | Outcome |
|---|---|
| No stand-ins | 0.75 s with no weak node. With one it was 20 s, from the moment that the quorums needed it |
| A drain prefers heirs with room | 18.5 s by itself, and 2.8 for 2.7 later. On weak cores 1.5 for 1.7 |
| The balancer gives no lead to a node with a backlog | 2.95 s for 2.7 |
| No seal waits for a member that lags | 7.6 s for 2.7. Seats went back ten times as fast, and why that hurt was not traced |
| Shedding to any heir whose writes wait less | In an overload of all disks, leads went round at 100 a second and writes waited 17 s. With a quarter, none moves |

## What is left

**A node with half a disk at 70% cannot hold its seats.** Some quorums still need it, and leads return to it whenever its verdict is lifted.
With all changes, the first 60 s of three seeds waited 1.5, **3.3 and 3.3 s**, so 3 s is missed. No run got past the first wave's `returning`, which waits for copies.

**Real processes have not shown the gain.** Six nodes and 3,000 large messages a second shared five cores, and no run ended in its 80 s. The meter read the same load as 35 to 44 MB/s, so the rations differ.

| Build | Ration, MB/s | Worst wait before the job's limit, s |
|---|--:|--:|
| 0.11.0 | 62.8; 55.2 | 0.8; 1.2 |
| With these changes | 55.2 | 1.3 |
| The same, beside a compiler on its cores | 49.8 | **5.1**, after the wave's return and until the slow node's verdict |

**The 403 elections** are inferred, as that run's logs are gone. With a zone out each of six nodes leads about 410, and one had lost 47% of its cores. A node that is named slow has 0.4 s to hand over, and is then deposed.
In the model's `upgrade`, a whole upgrade has no election. A node with 40 to 50% of its cores and packets was named slow in the first drain, with 0 to 80 elections and waits of 1.5 to 1.7 s.

**The Java member's `NOT_COORDINATOR`** was not reproduced. Each one in these runs went to a consumer with `assign`, which is sent on that way.

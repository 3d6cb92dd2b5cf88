# Retry storms

All runs are `scripts/measure stress` or `stress-kill` on one 32-core AMD EPYC virtual machine that had other work. A
*quarter* is `--scale 0.25`: 6,000 partitions, 10,000 producers and 2,250 groups, on a quarter of the nodes.

## The problem

In a storm all producers lose their connections within two seconds. Writes then waited for 7 to 30 s, on one machine and on real ones.

## A wrong guess: it is only CPU

The machine was full and every profile was flat, so the waits were put down to CPU, and on real machines to their network. But in one
run, commits had a p99 of 2 s while writes had one of 30 s, and 12,550 requests timed out. A shortage would have slowed both. What
the writers had in common was a new connection, and `ss -ltn` showed 2,000 of those queued at every port.

Netty's epoll transport accepted **one** connection in each turn of the loop. That is thousands a second on an idle loop, and ten on a
busy one. Clients timed out in the queue and joined it again. Raising `maxMessagesPerRead` changed nothing, which cost another run: the
loop also ends when a read seems short, and an accept always does. `respectMaybeMoreData(false)` turns that off.

| A quarter, on 8 cores, at 2,500 messages a second | Longest write | Requests timed out |
|---|--:|--:|
| One accept in a turn | 83 s | 2,695 |
| Up to 1,000 | 9.1 s | 0 |

The peer port had the same fault.

## What else was mended

These were not measured one by one.

| Found | Change |
|---|---|
| Every retry was replicated again, to be recognised in the fold | [A committed batch is acknowledged at once](deduplicate-in-the-fold.md) |
| Targets ended all long polls after 150 ms throughout a move | [At most 500 a second](shedding-clients.md#the-long-poll-on-the-new-leader) |
| Tasks had 1 ms of a turn and sockets had no limit, so finished syncs and heartbeats waited for several long turns | A turn runs all that is queued or due |
| The 32 group shards moved in one step, and all members reconnected together. Writes waited 2.7 s | A shard counts for more of the move's pace. At the end of a move they then waited 0.2 to 0.7 s |

## A kill in the storm

With a node killed as the storm began, a write waited 22 s. Two things piled work on the nodes that had least room:

- Placement repeats the same three nodes in the same order, and members stood for election in that order. So **one** follower took all
  1,212 partitions, and had twice its load. The order now turns with a hash of the partition. Its plain number
  would not do: placement goes round in step with it, and one run split 483 to 190.
- Three seconds later the controller replaced the dead node in 2,666 partitions, 1,000 at a time. Those handoffs took up to 5 s from seal
  to open. Replacements now have a pace, which falls while their leaders lag.

With both changes the longest write was 3.4, 5.0, 4.9 and 4.2 s in four runs. They had 6 and 9 nodes, and the first had 5 and 8, where one node is alone in its zone and
holds every partition. So not all of the gain is theirs.

## What is left is CPU

A storm is about 18 requests for each producer, and each costs a `send` at both ends, about 22 µs each on this machine's loopback. The stock
client retries one batch at a time, so the last waits for eight round trips through loops that are all busy, after the storm's own half second.

| Share of `counts` | Messages a second | Cores | Longest write |
|---|--:|--:|--:|
| A quarter | 2,500 | 8 | 9.1 s |
| A half | 10,000 | 32 | 4.8 s |
| A quarter | 25,000 | 32 | 2.6, 2.9, 3.5 s |

Serving writes before fetches was considered, and not built. Under such a load each fetch session is already down to two or three
requests a second, so holding them back would free little, and would delay deliveries instead.

On a faster day the whole of `counts` finished on the one machine, with a longest write of 10.2 s. A profile of three tenths of it on 10 cores was flat: the
protocol loops had 57% of the nodes' CPU, the compilers 16% and the stores 16%. Sending to clients was the largest single item, at 8%. No one change
would give the factor of three that is missing.

# Waiting for a restart

**Problem.** A node with 3,600 seats is away for 8 s, and the realm must be as before within 30 s of its start. It [took 50](moves-round-weak-nodes.md#a-node-is-away-for-8-s).

**Cause.** The repair costs more than the outage. Six real nodes with 7,200 partitions have as many seats each, and their logs show it.

| Seconds after the kill | What happens |
|---|---|
| 3 to 15 | 3,300 seats go to other nodes, 300 a second |
| 15 | The node is up, and deletes those 3,306 replicas |
| 20 to 45 | 4,300 handoffs bring seats and leads back, about 200 a second |

**Decision.** A dead node is waited for as long as it would take to give its seats away and back: 8 ms for each seat of an average node, from 3 to 30 s (`Repairer`).
That is the rule of renting skis until their price is paid. A node that returns in time is only renewed, which took about 2 s, and is given leads.

Some seats still go after 3 s: those of groups, control and the catalog, of a node that is being decommissioned, and of a partition whose other members cannot take its writes at full speed.

The wait first began anew at each crash, so a node in a crash loop was never replaced: after four crashes it still had all 1,001 seats. Times down now add up until the node has been up for a minute.

| Design | As before, s after the start | Handoffs, without renewals | Worst wait, s |
|---|--:|--:|--:|
| Replace after 3 s | 35.4 | 7,866 | 1.0 |
| **Wait 8 ms a seat** | 26.2 | 1,550 | 1.0 |

Each is one run of `OLD_NODES=6 IN_MEMORY=yes scripts/measure outage --scale 0.3 --rate 1000`, with 200 producers and 60 groups. Nodes and load shared five cores, with only the first compiler tier.
Of the 26 s, the start took 5, the balancer waits 5 for a node to settle, and leads [return gently](one-queue-of-handoffs.md#choices) in the rest.

**The price.** A second fault stops the partitions that the two nodes share, until one returns. With 3,600 seats that risk used to end 3 to 15 s after the first fault. If the node stays away, it now ends after 29 to 41 s.
Up to 375 seats a node nothing changes, which includes the story of a second death after 10 s. That story would fail on a large realm.

| Not built | Why |
|---|---|
| Lend the seats, as an upgrade does | It saves copies, but these histories are small. The handoffs are the cost, and a loan has as many |
| Return the lead with the seat | It saves at most 1,200 of 7,900 handoffs |
| One longer time for all realms | A small realm is whole again within a second of the decision, so it would pay the price for nothing |

**Wrong guess:** that the model would show it. It is as before after 17 s with the old rule, as its handoffs are three times as fast.

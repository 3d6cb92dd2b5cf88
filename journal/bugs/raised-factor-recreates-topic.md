# A replication factor did not read back, so Terraform would replace the topic

**Found by** a model tester. A topic that was created with two replicas showed three.

**What follows** was read in `Mongey/terraform-provider-kafka`, and not run. At each plan the provider takes the length of Metadata's list of
replicas for the factor. If that differs from the file, and the broker does not list APIs 45 and 46, it marks the topic for replacement.

**Cause.** Metadata listed a leg's members. Their number differed from the factor in four ways:

| Case | Asked | Shown |
|---|---|---|
| Fewer than three were asked for | 1 or 2 | 3 |
| A stand-in sat beside a drained member | 3 | 4 |
| The cluster had fewer than three nodes | 3 | 1 or 2 |
| The node knew no leader | any | 0 |

**Fix.** Metadata lists as many members as were asked for, with the leader and the serving ones first in line (`ReplicationFactor`).
A factor above the number of nodes is refused, as on Kafka. Both reassignment APIs are offered, and refuse every change (`ReassignmentsApi`).
So whatever difference remains ends in an error, and never in a replacement: an edited file, or a topic that a move or a recovery has put on fewer nodes.

| Rejected | Why |
|---|---|
| Keeping only one or two copies | Such a partition would stop in every upgrade, and one lost disk would lose acknowledged records |
| Refusing a factor below 3 | Many applications and tests ask for 1 |
| Padding a short list with ids of no node | It would claim copies that do not exist |
| Only offering the two APIs | Every `apply` of an unchanged file would fail |

**Cost.** A cluster of one or two nodes refuses a factor of 3, which it used to accept. DescribeLogDirs shows copies that Metadata does not list.

**Tests.** `ReplicationFactorTest`, whose seven cases all failed before. The comparison with Kafka sends both APIs.

# Reassignments

Every reassignment was refused. So Terraform could not change a replication factor, and the calls of Kafbat, Redpanda Console and Cruise Control failed.
The rival options below were weighed on paper.

## Where the wish is kept

The asked node could send the partition a `Plan` itself. But nothing would then pace the copies, list or cancel them, or keep the balancer from undoing
them in its next round. So the wish goes into the catalog (`ReassignmentAdmin`), and the controller works towards it (`AssignmentKeeper`), as with a move.

The balancer leaves such a partition alone for a day. For ever would be simpler, but one change of a factor names every partition of its topic, and
nodes that are added later would get none of them.

## What differs from Kafka

Kafka copies first and switches last. A handoff switches first, so a cancel is a second handoff, back to nodes that still have the history.

Kafka has a factor for each partition, and Baton one for a topic, on which repairs and moves rest. So it changes only for all partitions at once.

A move chooses its own nodes. Another order of the same replicas is taken in mid-move, as it copies nothing. Other nodes are refused.

## When it ends

At first any node judged that from its own route, and a cancel was never listed. But only the controller knows whether a plan is still on its way, so a wish is listed until the
controller notes its end. It [does without a replica that dies](bugs/dead-replica-traps-reassignment.md), unless it adds that one.

## Answers that had to be true

Only the catalog's leader knows how far its members are, so DescribeQuorum asks it with a barrier. Giving -1 for them would have made Kafka's tool print
the whole log as lag. DescribeProducers gives no last timestamp, as producers age by a steady clock.

## Details that the manual leaves out

These are as of 0.11.0.

### Rules

A reassignment is a [handoff](../docs/architecture.md#a-handoff) within one cluster. Writes go to the new replicas at once, and it is listed until they have
all the history. A cancel hands the partition back, and a changed factor too if it names all partitions. It is listed until that copy ends too. A new topic or partition can name its replicas too.

| Subject | Rule |
|---|---|
| The first replica | Leads as soon as it is fit to, with no election needed. There are no unclean elections |
| Fewer than three replicas | Baton adds its own, and does not show them |
| Another number of replicas | Changes the replication factor, if one request gives it to every partition of the topic |
| Refused, with `INVALID_REPLICA_ASSIGNMENT` and the cause | A node that is down, drained, of another cluster or short of disk. Replicas that share a zone or host needlessly. Other nodes for a partition that a move has yet to take or copy |
| A replica that dies | It waits for one that it adds, until it is cancelled. It ends without any other, and so does a cancel |
| Afterwards | The balancer leaves the partition alone for a day. Repairs, drains, moves, full disks and overload do not |
| Pace | 16 partitions at a time, at Baton's own rate of copying |

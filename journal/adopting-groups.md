# Adopting Kafka's groups

Groups stay on Kafka through every wave of an [adoption](adopting-kafka.md), so going back needs nothing of them. At the release their members and offsets must
reach Baton with no rebalance, and with no read below an acknowledged commit. Kafka hashes a group to one of 50 partitions of `__consumer_offsets`, and Baton
to one of 32 shards, so each partition has groups for every shard.

## The steps

Once every data partition is released, the catalog records that groups are too (`GroupImport`). Four partitions at a time then take these steps (`GroupCut`).

1. The node that leads the catalog reads the log, and keeps each key's last value in memory (`OffsetsLog`).
2. The envoy cuts it as it does [any partition](adopting-a-partition.md), on a route that borrows a shard's seats.
3. Every Kafka replica must give its log's end under the new epoch, and say that it is not the coordinator. The rest is read from the log with the latest epoch and end.
4. The ISR is locked. Until then the envoy cancels a cut that stalls.
5. Each shard stores its pages, with Kafka's membership records and the offsets as commits. It then logs that the partition is imported (`PageWriter`).
6. The catalog records that too, and Kafka deletes its copies.

| Rule | Otherwise |
|---|---|
| A shard holds a group's requests until its import, for 2 s at most, and then answers `NOT_COORDINATOR` (`ImportGate`) | It says that the group has no offsets |
| It opens only when all commits are stored, and writes no page beside the last or after it | A repeated page lowers a client's commit |
| A commit that lowers an imported offset must be known to be newer. Any other passes | One that lay at a paused node since a cancelled cut rewinds the group; or every first commit fails |
| No group is swept while any is on Kafka | One whose commits are on their way looks unused |
| Sessions start when the shard opens | A member that died on Kafka keeps its partitions |
| A resolved regular expression loses its version | Kafka's is a metadata offset, far above the catalog's version, and hides new topics |
| While Kafka's brokers may run, a node sends no member away, and has a late request repeated in place | Kafka names the same node again, so heartbeats and static joins never arrive |
| An open transaction, a share or streams group, an unreadable record or a silent leader of Baton stops the cut before the lock | Offsets are lost, or groups stay closed |
| Kafka is made to create the topic if it has none | It does so after `retire`, and coordinates beside Baton |

`ImportTest`, `GroupCutTest` and `ImportPagesTest` check all of these but the last, and the silent leader.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| A hidden topic, copied as data is | Every old commit would pass through the journal, and every listing would need an exception |
| Stage the pages in the shards before the lock | A failed import could still be cancelled, but a shard would have to take members and commits back |
| Lock first, and let Kafka keep its logs | The importer needs no state. But one that takes over after the lock needs most of Kafka's replicas to answer |

## Runs

    scripts/mvn -pl cli -am -Pend-to-end verify -Dit.test=GroupAdoptionIT -Dbaton.adoption=true

In each group one Java consumer commits rising offsets, and another checks each read. Three brokers, three nodes and the clients shared three cores of a busy host.

| Kafka | Test | Commits | Reads | Wrong reads | A commit's worst wait at the release |
|---|---|---|---|---|---|
| 4.4.0 | 16 groups without members; classic, static, KIP-848 and kcat members, none of which rebalanced | 28,776 | 30,144 | 0 | 1.3 s |
| 4.4.0 | The same, waiting for the coordinator to resign | 29,520 | 31,744 | 0 | 1.9 s |
| 4.4.0 | 40 groups; all nodes killed three times and a broker once, during the cuts | 62,839 | 77,398 | 0 | 23 s, with the restarts |
| 4.4.0 | The same again | 58,792 | 71,397 | 0 | 16 s, with the restarts |
| 4.4.0 | 8 groups beside 100,000 offsets of 200 others, which all arrived | 3,137 | 3,446 | 0 | 2.4 s |
| 3.9.1 | As the first, without KIP-848 | 6,741 | 2,268 | **1**, which ends the test | 1.2 s |
| 3.9.1 | The same, waiting for the coordinator to resign | 5,713 | 1,836 | **1** | 1.2 s |
| 3.9.1 | The same, with Baton's answers logged | 29,568 | 23,349 | 0 | 1.0 s |
| 3.9.1 | The same with 40 groups, up to the release | 40,112 | 22,175 | 0 | 4.3 s, not traced |

## Wrong guesses

**That a broker in the new epoch has stopped coordinating.** Kafka 3.9's log showed its groups unloaded 272 ms after it had become a follower. Hence the second question in step 3.

**That Kafka's own answers are right.** Both wrong reads on 3.9 said that the group had no offset. That coordinator checks that it owns the group, then waits for the group's lock,
and answers "no offset" with no error if the group was unloaded meanwhile. Plain elections show it with no Baton at all, under eight reading connections:

| Kafka | Commits meanwhile | Elections | Right reads | "No offset" |
|---|---|---|---|---|
| 3.9.1 | no | 172 | 311,219 | 0 |
| 3.9.1 | yes | 157 | 194,101 | 56 |
| 4.4.0 | yes | 154 | 137,644 | 0 |

Three more releases on 3.9.1 recorded who gave each answer, with readers at every broker and node for 50 groups.
Kafka's brokers said "no offset" 10 times in 350,704 reads, once to a stock consumer. Baton's nodes were right in all 170,466.
Nothing outside a broker can stop a read between that check and the unloading. So on 3.9 the step that moves groups is refused without `--accept clients`.
Members are now [kept from reading just then](bugs/kafka-39-tells-of-no-offset.md).

## What is missing

- With 3.9's preview of KIP-848, a Java commit failed with a stale member epoch when the data partition was cut. Probably the new replicas' racks raised the group's epoch.
- An asynchronous commit that meets the cut fails with a retriable error, [as in any of Kafka's elections](adopting-clients.md#asynchronous-commits).
- Members are not weighed, though [offsets have their room reserved](bugs/groups-cut-stays-closed.md).
- A partition's groups are parsed in one turn of the protocol loop.
- Offsets on Kafka's internal topics are dropped.
- Not run with groups: a compacted or compressed `__consumer_offsets`, and a real coordinator that is cut off from its controllers.

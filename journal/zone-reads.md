# Reads within a zone

**Problem.** Two thirds of all reads crossed zones, whatever `client.rack` said. Any replica could already serve committed records, with their aborts, compaction's leases and true range errors.
What was missing was to send consumers to a follower, and to get them away from one that fails.

| Question | Choice | Rejected |
|---|---|---|
| Does the follower keep up? | While it has consumers, it asks its leader for the end every 700 ms. It serves for 1.4 s from a question whose answer it has reached (`FollowerLease`) | Trusting the link, which shows nothing of a leader that holds entries back |
| How does the leader know? | It does not. It refers a connection once a minute, and serves one that comes back | Kafka's in-sync set, which takes 30 s to drop a follower |
| When does the follower hear of a commit? | At once, for 2 s after each such question | With the next entry or after 250 ms, as otherwise. At 10 records a second, the median delivery was 110 ms, against 15 from the leader. It is now the same from both |
| Who frees a consumer from a frozen follower? | Leaders close its idle connections, one after another, and it refreshes its metadata (`ReferredConsumers`) | `ForcedRefresh` alone, which needs a request to refuse |

The close freed Java. The guess that it would free librdkafka was wrong: that sends Metadata to the node that it last used, and waited out the whole freeze of 12 s.
So each leader keeps one partition of each librdkafka consumer. That costs a consumer with few partitions most of the saving.

The worst delivery in single runs, in ms, with three nodes on three shared cores and six partitions. The fault struck the node of the consumers' zone, and every record was checked:

| Fault | Java 4.4 with `client.rack` | Without | librdkafka 2.14 with it | Without |
|---|---|---|---|---|
| Frozen | 1,438 | 1,015 | 1,014 | 1,017 |
| Cut from its peers, before the last two changes | 793 | 791 | 790 | 1,164 |

Each question is a round to a quorum, for each partition and client loop that has such consumers. Its cost with thousands of partitions was not measured.

## Details that the manual leaves out

These are as of 0.11.0.

### Timings and racks

- The leader serves it during a partition's handoff, for 10 s after a change of leader, and for up to a minute after it has come back from a follower.
- `DeleteRecords` is answered once no other node serves the records. That takes up to 1.4 s while another node has consumers, and up to 2 s after a change of leader.
- From level 10, and outside an adoption, Metadata gives Java consumers no racks, as each change would rebalance their classic groups. So their assignors, and that of Kafka Streams, cannot go by rack.
  A Java client counts as a consumer if its client id contains `consumer`, or if it allows automatic topics, has no `producer` in its id and is not known to produce.
  To assign by rack, and accept those rebalances, set `allow.auto.create.topics=false` and a client id without `consumer`.
  From level 11 no librdkafka client gets racks along with topics, so only its `describe_cluster` shows them.
- A follower that is 1.4 s behind, cut off, slow or drained sends its consumers back.
- librdkafka keeps one partition at each leader, so that it hears of a [silent](../docs/clients.md#when-a-node-falls-silent) follower. Before 2.10 it can still wait there for its timeout, as can a Java consumer with fewer than two other connections.

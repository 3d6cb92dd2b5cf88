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

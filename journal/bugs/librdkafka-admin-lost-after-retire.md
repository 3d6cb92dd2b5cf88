# After `retire`, a librdkafka admin client's `list_offsets` failed on and on

**Found by** a model tester whose part was the clients, on real processes.

**How it showed.** `retire` succeeded under a client that called once a second. One call then gave offset -1001, and all later ones `_NOENT`.

**Cause.** The client caches leaders. A close was meant to make it refresh, but with no topic handles it asks for brokers only, and came back to
the old leader. Between the close and its next call, the node saw no dependent client.

**Fix.** A connection that only looks up offsets or deletes records is dismissed as a lag monitor is: between two calls, and awaited until the next
is due. `LagMonitors` keeps its topics under the client's name, and adds them to the Metadata that it asks for when it connects.
`rd_kafka_parse_Metadata0` caches every topic of an answer, asked for or not. ACLs filter them as they do an answer for all topics.

**What was rejected.** `NOT_LEADER_OR_FOLLOWER` clears the cache, but fails the call. Listing the old id at a live address, as
[for Java](java-40-admin-lost-after-retire.md), would last only until its next Metadata for a topic, and it would list that node's groups twice.

**Cost.** A leaving node waits for such a client's next call: up to 12 s, after up to 65 s for that call to be near.

**Test.** `KeptAdminClientsTest.librdkafkaIsAwaitedAfterItsDismissalAndToldOfTheLeadersThatItAskedFor`.

## Still open

A client that makes no call while it is awaited keeps the old leader until its cache expires, after 15 minutes by default.
`rd_kafka_topic_partition_list_get_leaders` takes a cached leader that is no longer listed as a final error, and asks nobody. The node cannot
tell such a client from one that has ended. `noNodeLeavesALibrdkafkaClientBehindThatCallsRarely` is marked as expected to fail.

The -1001 is the library's own: `rd_kafka_ListOffsets_response_merge` ignores the error of a request that got no answer. So a crash shows it too,
and so does a call that crosses the close, which a client that never pauses cannot be spared. `noCallFailsForALibrdkafkaClientThatNeverPauses` is expected to fail too.

# A node that woke from a pause deleted a recreated topic

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** A client sent DeleteTopics to a paused node, timed out and closed. It deleted and recreated the topic
through other nodes, and wrote 100 records. The node woke, and deleted the new topic.

**Cause.** A request was applied to the catalog as it was when the node came to read it. Nothing asked whether its client
was still there.

**Fix.** A change is made only while its `Sender` waits. That is checked after the catalog has been read, and again
whenever the change is sent to [the catalog's leader](acknowledged-config-comes-back.md). A sender may have given up:

- If it has hung up. The kernel is asked, because a loop that has just woken reads the request before it sees the close.
- If a client loop or the protocol loop has stood still for 2 s since the request can have arrived (`Stalls`), as some
  clients time out and keep their connection. Time in the accept queue or behind unread bytes counts (`Arrivals`).

A limit on a request's age was rejected, since it would refuse requests that only wait their turn.

**What remains.** A request that [a proxy delays](held-back-change.md) looks new. So does one whose client gave up within a stall of under
2 s and kept its connection.

**Cost.** A change that arrives in such a stall, or up to 0.4 s after it, gets `NOT_CONTROLLER`, and must be sent again.
Each loop wakes ten times a second.

**Test.** `LateChangesTest`.

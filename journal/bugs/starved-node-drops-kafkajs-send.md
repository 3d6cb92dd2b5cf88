# A starved node made kafkajs report success for dropped messages

**Found by** the client test, once, in an upgrade on busy cores.

**How it showed.** Four acknowledged messages were in no partition. kafkajs had logged one `Closed connection`, in the second in which a node that had just restarted was found short of CPU.

**Cause.** A starved node closes the clients that lose only time by it, and took every connection that had yet to produce for one. kafkajs sends nothing on a new connection before its batch.
Its retry (`sendMessages.js`) leaves out each broker that has answered part of the send, and the starved node's partitions had just gone to those.
The first guess, that the upgrade's own answers provoked it, was wrong. The upgrade only made the producer dial that node afresh.

**Fix.** A connection that may be within such a send is kept. That left a second cause: closing the port resets the connections in the kernel's backlog. They are now accepted first.

Twenty new producers a second each sent six messages, while one node of three was twice held to 3 to 5% of its time. Each run had about 5,000 messages:

| Build | Lost in each run |
|---|---|
| Before | 63, 21, 21 |
| Keeping the connection | 9 |
| Taking the backlog too | 0, 0 |

Four more runs, three of them of the last build, lost nothing, but no node was found slow in them.

A handshake that was under way at the close was still reset. So the port is no longer closed, but bound to an interface that does not exist (`SO_BINDTOIFINDEX`). The kernel then refuses new connections, and completes
those that have begun. That needs no privilege from Linux 5.7. On an older one the port stays open, and the starved node drops its clients one by one. The runs above were not repeated.

**Test.** `ConnectionTest.andTheFirstBatchThatKafkajsSendsThere`, `PortTest.aPauseTakesTheConnectionsThatTheKernelHasAccepted` and `andThoseWhoseHandshakeIsUnderWayThoughItRefusesNewOnes`.

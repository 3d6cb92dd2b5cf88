# The signpost, and the clients that hold up retirement

## The problem

A client that knows only the old addresses never recovers once they are dead, and `retire` cannot see a client that is not connected.
Something must outlive the old cluster, and it must work for clients that use TLS and SASL.

| Option | Verdict |
|---|---|
| Speak Kafka: answer ApiVersions and Metadata with the new nodes | A client logs in before it asks for Metadata. SCRAM proves the server too, so the signpost would need every user's credentials, and a key for TLS. Metadata without the topics would be a lie that makes some clients rebalance, so it would need the catalog as well. That is a node |
| Pass TCP through to a new node | Chosen. Every node answers for the whole realm, and already sends on a client that belongs elsewhere |

Through it, with TLS and SCRAM, Java 4.4 and 2.8 and kcat started afresh and read everything. Producers that had slept through the whole
move sent again in 87 ms (Java 4.4), 113 ms (Java 2.8) and 143 ms (kafkajs), in one run.

The price: with TLS the new certificates must name the old hosts, and the nodes see the signpost's address on such connections.

It uses the JDK's sockets on virtual threads and not Netty. It carries a few requests for each client, so size matters and speed does not.

## A busy kafkajs producer

It holds `retire` for up to 5 minutes. We read kafkajs 2.2.4's `producer/sendMessages.js` for a way to make it refresh sooner. None was built.

| Idea | Why not |
|---|---|
| Refuse it once all partitions have moved, so that no new node has answered part of the send | A retry partitions all the send's messages again, and skips the brokers that have answered. What one old node has stored is then sent again to a new one, under a new sequence |
| Refuse only sends that go to one node | A node cannot tell from a request what else the send holds |
| Close just behind an answer | A producer in lockstep sends from that answer's callback, before it reads the close |
| Retire despite it | Switching the node off cuts a send in the same way |

Only a failed send, a new topic or its metadata's age makes it refresh. So `retire` waits, names the client, and says that a restart helps.

## The retired node as a signpost

A retired node used to close its Kafka port, and the signpost was advice for late clients. But running Java clients go back to their bootstrap
addresses when they lose all nodes, and kafka-go asks nothing else. So the node now becomes one by itself, also after a restart. That also let us
bound the wait for a client that never follows: it is cut off, and comes back through the signpost.

Kafka answers an ApiVersions that expects another node with `REBOOTSTRAP_REQUIRED`. Through a signpost that left Java 4.4's coordinator connection half
open, and `commitSync` timed out under both group protocols. Closing after that answer cures the commits, but the answer can also throw in the client.
So a client of this realm is simply served, and the commits took 15 and 39 ms.

## Details that the manual leaves out

These are as of 0.11.0.

### Certificates

- **With TLS, the new nodes' certificates must also name the old hosts,** since the client checks the name that it
  dialled. A retired or decommissioned node passes a client only to a node whose certificate does. Otherwise it closes
  the connection and logs why, and the client tries its next address.
- The signpost names each client's address to the node. ACLs by host must allow both that address and the signpost's.

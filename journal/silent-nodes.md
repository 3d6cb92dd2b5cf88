# Freeing the clients of a silent node

## The problem

A frozen node, or one without power, resets no connection. Its partitions have new leaders within a second, but stock clients waited out
their request timeouts: 30 s in Java, and in librdkafka all 35 s of our freeze. Only a live node can tell them anything, and it cannot know which
of its clients also use the silent one.

## What makes a client give up

From the clients' sources:

| Option | Verdict |
|---|---|
| Close the live connection | It refreshes, but Java prefers an open connection for that, which is now the silent one |
| Refuse one request with code 6 | Chosen. The connection that has just answered is idle, so the refresh mostly goes there. It frees consumers, and librdkafka from 2.10, which drops an unlisted broker |
| Anything in Metadata, for Java's producer | It never abandons a request because of a leader or an address |
| `REBOOTSTRAP_REQUIRED` in Metadata | It closes all listed nodes, and then picks a bootstrap address. With three nodes that is the silent one for a third of the producers, and then all their partitions wait. After a move the addresses may be gone |
| The same twice, the second time in a held ApiVersions | That answer can throw in Java 4.4, in the middle of completing batches |
| The same, after giving it a connection as node -1 | Chosen. Java keeps connections by node id, its first bootstrap address is -1, and it prefers an open connection. So it never dials a bootstrap address. `Rebootstrap` has the steps |
| A TCP reset from the silent address | Needs a floating address or a load balancer, so it belongs to the deployment |

Producers without idempotence are left alone, since a refusal or a cut can repeat or reorder their batches. Nothing else here can change an
answer, so there is no switch.

## Wrong guesses

Each of these left a Java client at 30 s in a run on real processes.

- **That a producer has one bootstrap connection.** It often opens a second for InitProducerId. One that was left open to the silent node as node -1
  swallowed the steps. Both are now closed, and are known by the low correlation id of their ApiVersions. Closing every unused connection would
  never end, as each close makes an idle client connect again.
- **That young connections should be spared,** in case their producer still has a bootstrap connection. Connections are young after every move.
- **That Metadata comes on a connection that has produced.** A producer that starts idle keeps one that has not. A true answer there unlisted
  the silent node, and the rebootstrap then did not close it. Such a connection now keeps it listed, and closes.
- **That all nodes learn at once.** They were 25 to 140 ms apart, and a late one gave a consumer an old leader, or a producer the truth between steps.
  So nodes wait 100 ms, and a sequence gap on a partition that has failed over starts the steps again.

A node that returns was given all six partitions of one topic by the balancer. Freezing it again then cost that topic's Java clients 30 s,
as they used no live node. Nothing in the protocol helps there, but spreading each topic's leaders would.

[The waits](figures-of-single-parts.md#stock-clients-and-a-frozen-node) are listed apart.

## Details that the manual leaves out

These are as of 0.11.0.

### Who still waits

A frozen node, or one without power, closes no connection, so its clients would wait out their request timeouts. The
other nodes therefore refuse one request of each client that wrote or read there, or uses one of its topics, which makes them refresh their metadata. This frees Java
and librdkafka consumers after about 1.5 s, or 3 s if the node was nearly full, and idempotent producers too from Java 4.0. Those of librdkafka, from 2.10, need the node's answers, and are freed once it has been silent for 10 s.

These still wait for their own timeout, which is 30 s in Java, 60 s in librdkafka and 305 s in a kafka-python consumer:

- Producers without idempotence, and older or other libraries.
- A client that is using no live node, or whose refresh happens to go to the silent one. A Java producer that does both, as one can in
  its first seconds, can wait one timeout after another until its sends fail.
- A client that has shown no live node any of that node's topics, if it had only just connected to it, or shares its id, user and host with over 16 connections there.
- A group member's heartbeats and commits, if the silent node was its coordinator.

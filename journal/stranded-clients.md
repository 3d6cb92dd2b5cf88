# Clients that never arrive

With the target's Kafka ports firewalled, all writes stopped, and every command said that the move was well.

## Bringing a client back

| Option | Result |
|---|---|
| Move its partitions back | One bad host would undo the move for all clients |
| Name a source node as the leader | Not built. kafkajs's retry skips each broker that has answered part of a send, so it would drop the messages whose leader became that broker |
| **List the target's nodes at the source's addresses** | Chosen. Leaders and epochs stay true |

Each try of the target uncovers only one node. By Java's `NetworkClient`, a client asks for no metadata while it has no connection and is dialling any node, and with several that drop packets it always is.

## Telling it from one that is slow or idle

A refusal proves nothing: a consumer may not poll for minutes. So the clock starts at a lookup that was answered with the truth. That can be at any node, which is why all nodes hear of a missing client.
A client counts as stranded only once it does work through a stand-in. A wrong guess ends at its first try of the target.
A client whose partition moves on, or back, is no longer expected.

That was not enough. With 5,600 clients on real machines, two were taken for stranded in one move, for 1 s and 13 s, and the move starts no handoff meanwhile. At ten times that, it would hardly run.
So a client whose host has arrived counts only once it has missed a second try. Until then it is forwarded, and holds up the release. The price is that a client with a bad certificate
among good neighbours halts the move one try later, after 10 s and its own timeout.

That was not enough either. [At the full size](the-full-rate.md), admin clients missed both tries, probably as they had no further call for that node. A client now counts as arrived once any node of the cluster
has heard it, and that node has heard its host (`ClientSearch`). This misses a client that distrusts one node's certificate, while a neighbour on its host accepts it.
A slow consumer of one partition can still be taken for stranded.

At first only the node that had answered the lookup asked the whole cluster. The node that had sent the client on kept waiting, and the two told all nodes the opposite once a second.
Now the sender asks too, once the client's time to dial is over. These are single runs on four shared cores, with every request of the stock clients logged:

| `OLD_NODES=6 NEW_NODES=3 HEAP=400m BACKLOG_MB=250 scripts/measure stress --scale 0.005 --rate 300` | Before | After |
|---|--:|--:|
| From release to retirement | 45.3 s | 11.4 s |
| Notices of a missing client | 105 | 55 |
| Clients that worked through a stand-in | 0 | 0 |
| Worst write, 7 s into the load | 5.0 s | 7.7 s, in a run with 81 elections |

[At 600,000 messages a second](where-the-time-goes.md) a move still stopped twice, for 10 and 30 s, which are the times between tries. That run kept no clients' logs, so the cause is from reading, and a test.
The second try had 1.5 s from any lookup. The connection to the stand-in closes only 0.6 s after the refusal, and after its last answers, and writes then waited 1.4 s at p99. A write for any other partition
then counted as the miss. A second node's try could also replace the first's. Now the try that decides has 10 s, and no node begins another meanwhile. A whole host that is missing stops the move as soon as before.

## Consumers that poll rarely

72 Java 4.4 consumers of one partition each polled every 5 s, with `metadata.max.age.ms=3000`. In both of two moves, 17 worked through a stand-in, and `retire` still waited for 8 or 9 clients after 80 s.
In two other moves, none of 36 with the default age worked through one. The nodes' logs of every request showed three causes:

- The refused fetch is the one that Java sends ahead as `poll` returns. Its heartbeat thread then looks up the leaders, the 1.5 s run out, and a second lookup gives it the stand-in before it has dialled. Every later try goes the same way.
- Metadata starts the clock for a member whose group is being forwarded, though it names no coordinator.
- Two lookups in a row count as a failure to connect, though the consumer may only be working through its buffer.

A consumer's later tries now last for the gap between its fetches, and only FindCoordinator starts a forwarded member's clock. Old and new builds ran side by side, twice, on four cores:

| | Before | After |
|---|--:|--:|
| Worked through a stand-in | 17, 17 | 9, 10 |
| Most that one node called stranded | 10, 10 | 0, 1 |
| `retire` | not done in 80 s, twice | 25 s, 35 s |

The second change alone showed no gain in one run: two consumers were stranded, and one stayed so. The third cause remains, and the first try is still 1.5 s.
The one that was stranded afterwards, for 17 s, had a try of its coordinator that ran out while its heartbeats were still forwarded.

## A LeaveGroup that never came

The bench's resets failed with `UNKNOWN_MEMBER_ID` in two runs that had a stranded consumer, so we guessed that a stand-in had lost its LeaveGroup. But the first run above had 15 such errors and no stand-in.
The consumer committed as the old nodes closed their ports, and then asked for metadata. Its LeaveGroup reached no node.

Java's `unsubscribe` polls once, without waiting, and `NetworkClient.isReady` holds every request back while a metadata update is due. So the request stays in the client, which the bench does not call again until a reset succeeds.
Against one Apache Kafka broker, Java 4.4 was still a member a second after `unsubscribe` in 4 tries of 20 with `metadata.max.age.ms=100`, and in none of 20 with the default.

One held leave fails every reset until the session ends, which would explain the 31 to 57 errors of later stress runs. So `Rewinder` now asks for its commit after it unsubscribes, which sends the leave. No stress run has confirmed that yet.

## On real processes

`scripts/clients faults --steps dropped-move` or `rejected-move`, at 10 messages a second, with the firewall up for 50 s. Each is one run, on three shared cores.
The figures are the worst wait for an acknowledgement, in seconds.

| Client | Packets dropped | Connections refused |
|---|--:|--:|
| Java 4.4, KIP-848 | 40.0 | 2.8 |
| Java 2.8 | 9.8 | 2.9 |
| librdkafka 2.14 | 54.4 | 4.9 |
| kafka-python 2.3 | 30.6 | 6.8 |
| kafkajs 2.2 | 1.3, **205 lost and 2 doubled** | 7.7 |
| Sarama 1.50 | 57.0 | failed sends, as it retries for only 0.3 s |
| kafka-go 0.4 | 10.4 | 4.4 |

No other client lost or doubled a message. The first run was of an earlier build, and found three faults:

- **kafkajs dropped messages, and reported success.** Its `BrokerPool` gives every node at its bootstrap address the same object, with the last one's id. The checker excused this as the library's known bug, and only the count showed it.
  It compares hosts as text, so it now gets them in capitals, or with a leading zero. Over TLS such a number matches no certificate, so its sends fail there, as they did with no detour.
- Java 4.4 names the node that it expects, and was closed every second for having the wrong address.
- The last client arrived 64 s after the firewall was lifted. Once one client of a host arrives, the rest now try at once, and in the second run it took 27 s.

## What is left

With dropped packets, each try costs a client its own connection timeout. A false leader would cut that short for Java and librdkafka, together with a way to make them refresh.

## The design as built

A firewall, a wrong advertised name or an untrusted certificate can keep a client from the target. So the source asks the target after each client that it sends on.
One that has not arrived about 2 s after looking up its leaders is given the source's addresses for the target's nodes, and is forwarded. So is the rest of its host, if none of that has arrived.

A client that works in this way is **stranded**, if its whole host is missing or its second try fails too. The move then starts no handoff, `move wait` waits, and the plan, status, page and report name it. `move release` and `retire` are refused, unless you add `--accept clients`.
They also wait up to 40 s for a connected client that was sent on and may still be dialling. A client stops counting once it has exited, or has been idle for 40 s.

Every 10 to 50 s, a stranded client is sent to one target node again. Once it arrives, the move goes on by itself. kafkajs tries only at its own metadata refresh.

## Details that the manual leaves out

These are as of 0.11.0.

### Tries, and what is missed

Every 10 to 50 s the client is sent to the target again, though kafkajs tries only at its own metadata refresh. Once it arrives, exits or
has been idle for 40 s, the move goes on by itself.

| Limit | What to do |
|---|---|
| Each try stalls the client: for 3 to 11 s if it is refused, and for its own connection timeout, 10 to 60 s, if packets are dropped. The try that decides whether it is stranded, when others of its host have arrived, lasts 10 s. A consumer's try also lasts for the time between its polls, up to 30 s. A group can rebalance, and a producer with few retries can fail sends | If the cause takes long to mend, run `move back` |
| A client is missed if another with its id, user and host arrives, if it misses only nodes that others of its host reach, or if it is kafkajs or kafka-go and misses only some target nodes. One that starts after its partitions have moved is missed unless it is Java, or its host is stranded | Give applications their own ids, and start with a canary wave |
| kafkajs is not forwarded over TLS to nodes that advertise IP addresses | Advertise names |
| A client that the clusters see under different addresses, as behind NAT, can be taken for stranded | Check `baton clients`, and use `--accept clients` |

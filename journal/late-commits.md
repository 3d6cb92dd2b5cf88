# A commit that is read after its client has left

**Problem.** A client sends commit 100 to a paused coordinator, gives the connection up, and has commit 500 acknowledged by the next one.
The old node wakes and forwards 100, which gets a newer token. Kafka refuses it, as it forwards nothing. Our guard compared connections'
ages by two wall clocks, in one term's memory, for one client id.

With stock Java on `assign`, 72 groups and a third of them on the paused node:

| Groups rewound | 0.1.0 | Now, at feature levels 3 and 4 |
|---|---|---|
| Same client id, then a move | 24 | 0 |
| Another client id, no move | 17 | 0 |
| Another client id, then a move | 0 (it is a race) | 0, run at level 3 only |

**Why 100,000 seeds missed it.** They reached it, and called it right: linearizability lets an operation without an answer take effect at
any later time. `LateCommitsDoNotRewind` states the stronger promise. With it, and with requests stuck on their way, 1 of the first 200 seeds failed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never forward a commit | Every handoff fails Java's asynchronous commits |
| Stamp a request with the shard's epoch as it is read | A woken node may hear of the new epoch first |
| Stamp a connection with the epoch as it opens | A connection to a node that only forwards ties with its successor, and clients that share a connection with their fetches are refused at every change |
| Refuse only lower offsets | A late higher one undoes a reset, and skips records |
| Let the fold judge | Needs feature level 4, and a second mechanism below it |
| Store the connection and generation in the commit, and let the coordinator judge | **Chosen.** The fold of 0.1.0 keeps the two fields unread, so it works at level 3 |

The coordinator reads a partition's last commit once in a term, which also fences earlier terms, and has its term proven whenever another
connection takes over. A connection that carries on costs one comparison.

**Wrong guesses.**

- *Forwarding may only continue a connection's own commits.* Safe, but a consumer that reconnected and had not yet committed got an error at the
  next handoff. Tokens now keep pace with the coordinator's monotonic clock, so a node knows which were given before a connection opened.
- *A refused client goes to the coordinator.* An admin client may keep a cached one for minutes. So a refusal gives the connection a token,
  and its retry passes. It gives none while requests queue behind it, as those are as old.
- *The older of two connections always loses.* Two living consumers that share an offset would shut each other out for ever.
- *One connection is one order.* Not after an unknown outcome, when a request may still be held somewhere. The connection then takes a new id.
- *The fence ends the 10 s guard.* It cannot: librdkafka repeats old commits after newer ones, and by its source Java can send one that awaited a
  coordinator after newer ones. Those really are sent later. But Java never repeats an asynchronous commit, so it gets a retriable code instead of 28.
  Dropping all connections of 24 such consumers 14 times showed 28 on neither build.
- *A living client's connection is always the newer.* kafka-python, and Java under KIP-848, keep their connection to a former coordinator and use it again
  after a move back, so each member's first commit was refused. So was one that reconnected to a node which only forwards. Closing the kept
  connection would mend only the first. So for a while these two kinds could raise the member's own offset, and a late commit on one could undo that
  member's seek back. Nothing in such a request tells the two apart, so the exemption is gone and a planned move leaves no such connection. The kept one is closed. A node notes the
  token in each forwarded answer and the epoch of each route, so a connection that opens later is known to be younger. A node with an old route names the drained leader, which has those tokens, and not itself.
  Comparing the connection's age with the token's would need no history, but a paused machine's clock can stand still.
- *What follows a refusal is its retry.* Not if the client pipelines, and the node read nothing more from that socket for a round trip. Now only a new connection counts for
  such libraries. For Sarama, kafkajs and kafka-go, to which a close is an error, a retry still does.
- *Milliseconds on the protocol loop order connections.* A recording client found a commit rewound between two connections that had opened 2 ms apart. Two can reach that
  loop in one turn, or swapped by their client loops. Now the port stamps and numbers each as it accepts it.

**Other requests.** Deleting offsets or groups goes through the same fence. A static member's first join, a removal by instance id and a KIP-848
report must have been sent in the term. `DeleteRecords` up to the end is not forwarded. A late batch with a sequence number is judged by the fold.
One without may be stored after newer ones, where Kafka's deposed leader would refuse it; order is promised only to idempotent producers.

**What no broker can tell.** Let A and B be no members, and B's connection the newer. "B commits, A is refused, A commits again" is byte for byte both two living clients that share an offset, and
one client that left two commits on A. Asking A for a new connection would make B the older, and so on for ever, failing half of their commits. So within one term, on connections that opened
in it, the retry passes, as any commit does in Kafka. Likewise librdkafka really sends an old commit after a newer one when it repeats it, which is a seek back to any broker. From 2.1 its positions carry a leader epoch and its resets none, so an `assign` consumer's are guarded like a member's.

## Two owners in a forming KIP-848 group

Java is given all partitions before it knows the topic's id, reports that it owns none, and takes them up while that report is on its way.
If others have joined meanwhile, Kafka's coordinator hands the partitions on with no revocation. Groups of eight, started within 10 ms:

| | Start-ups with two owners | Mean time until all have partitions |
|---|---|---|
| As 0.1.0 | 10 of 260 | 3.3 s |
| Kafka's assignment interval of 1 s | 0 of 291 | 6.3 s |
| A report counts as a revocation only after one was asked for (**chosen**) | 0 of 511 | 3.3 s |

The interval only hides the race, until a client needs over a second. With automatic commits on, Java takes partitions up later, and it showed in 2 of 1,276.

## The design as built

A request can lie unread at a paused node while its client carries on elsewhere. So each stored commit names its
connection and generation, and another commit, a reset or a deletion replaces it only if it cannot be older. It must
come by the same connection, belong to a later generation, or be known to have been sent later. Few admin clients
repeat a reset or a deletion, so their node does, once it has seen that they still wait. Any other gets a retriable
error, so a living client tries again. `Committers` has the exact rules.

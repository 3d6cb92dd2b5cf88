# Holding, forwarding and shedding clients

## The problem

When a partition changes leader, Kafka answers `NOT_LEADER_OR_FOLLOWER` and lets the client retry. We
tried that, and the alternatives, on eight client libraries against an in-memory stand-in for two
clusters. The table gives the worst time from send to acknowledgement, in ms, with 2 s between the
seal and the new leader's opening, and one to three runs a case.

| The old leader | Java 4.4 | librdkafka 2.0 | kafkajs | franz-go | Sarama |
|---|---|---|---|---|---|
| refuses | 2,445 | 3,112 | 4,380 | 5,970 | fails sends |
| holds, then refuses with a hint | 2,175 | 2,465 | 2,441 | 2,058 | 2,187 |
| holds, forwards and answers | 2,025 | 2,023 | 2,050 | 2,019 | 2,023 |

Worse, in waves of moves kafkajs lost 26 to 50% of its acknowledged records under any kind of
refusal: a retry skips each broker that has already answered part of the send. With forwarding it
lost none.

So the old leader holds and forwards. But a forwarded client learns of the move only at its periodic
refresh, after 5 to 10 minutes, and the old cluster should be free to stop in seconds. The sides were later
[compared on real nodes](forward-or-redirect.md).

## Sending clients on

| Option | Verdict |
|---|---|
| A leader hint on a successful answer | Only librdkafka 2.14 acted on it, and it stalled 1 s on some moves |
| Refuse with a hint | Chosen for idempotent Produce v10+ and for Fetch. Those clients resend in order |
| Close the connection | Chosen for other producers. Java and librdkafka refresh their metadata |
| Go on forwarding | Chosen for a busy producer that does not name its library |

A close that crosses a request is a refusal in all but name, and kafkajs sends its next request
the moment that an answer arrives. It gives no library name, so clients without one are closed only
after a second's silence. The price is that a busy kafkajs holds `retire` until its own refresh. In
one run through a real move it had 10,014 records acknowledged and stored, each once.

A close shuts only our half of the socket at first. A full close with bytes unread resets the
connection, which can destroy the last answers, and a producer without idempotence would then store
those batches twice. Requests with `acks=0` are still served meanwhile, as nobody will repeat them.

## The long poll on the new leader

A consumer has one fetch in flight to each broker. Sent to a new leader, it cannot ask for the
partition until its fetch that is already waiting there returns. So for 1.5 s after a node gains a
partition, it ends waiting fetches every 25 ms if they read that topic, and after 150 ms otherwise.
Ending them all at 25 ms would multiply the idle fetches of 9,000 groups by twenty during a move.
Even 150 ms tripled them, since in a large move every target is always within 1.5 s of a gain. So that wait now grows with the
node's number of polls, and cuts at most 500 short in a second.

Worst delivery wait across a move for a Java 4.4 consumer, on the tests' in-memory broker, in
alternating runs on a busy machine:

| | Seven runs, ms |
|---|---|
| Fetches left alone | 289, 115, 125, 500, 11, 48, 467 |
| Fetches ended early | 18, 22, 3, 15, 18, 4, 17 |

## Wrong guesses

- **That any node may as well answer ListOffsets.** It can, through a forwarded barrier. But a Java
  admin client then kept coming back to the old leader, even after its connection was closed, and
  `retire` never finished. ListOffsets is now refused like Fetch, and `retire` finished 7 s after the
  release.
- **That closing idle connections is enough.** A polling client is never idle. A node that leads
  nothing now also closes named clients that outstay every answer that could have sent them on.
- **That only Metadata tells a client of the new brokers.** Consumers that had already followed a
  refusal still counted as untold, and were disconnected for nothing.

## Java's asynchronous commits

A member used to be sent on by `NOT_COORDINATOR` to a heartbeat. The classic Java consumer then drops
its connection, which fails every commit sent since that heartbeat, and `commitAsync` does not retry.
We took that for a rare race. One move under `depot` at 4,000 messages a second, on an overloaded
machine, failed 7 commits among its 30 asynchronous members.

| Option | Verdict |
|---|---|
| An error on a commit | Every code that makes the client look its coordinator up also fails the commit |
| Hold the heartbeat until the next commit has come | Answers are ordered, so the client reads the refusal first and disconnects |
| Refuse only heartbeats that are far from a commit | The client times both, and at 3 s and 1 s they can stay in step |
| Close the connection just after a commit's answer | Chosen. It is the one signal whose moment the broker picks |

With the close, two more such moves and one at 20,000 a second failed no commit. A member that
commits more often than every 250 ms has no safe moment, and is refused after 10 s as before.

At first the close followed the answer at once, which is just when a consumer that is closing sends LeaveGroup. Java then drops the request and
does not repeat it, so the member stayed for 45 s. With 20 groups that join, commit, leave and are reset once a second, four moves had 343 resets
refused. With the close 50 ms later, and a leave that crosses it passed on, they had none (one run each).

It does not work for a consumer that uses `assign`. That one looks at its coordinator's connection only
when it commits, and has by then forgotten the close, so it connects to the same address again.

## The second that idempotent librdkafka loses

Its debug log shows the cause. When it learns of a new leader, the partition waits for its requests in
flight at the old one to drain. Their answers do not wake the new broker's thread, which sleeps out its
1 s. Forwarding keeps requests in flight, so we guessed that refusing them at once would help (b03b547).

Each producer's worst wait for an acknowledgement in ms, for 27 producers of 50 messages a second over
three moves. The two builds ran side by side, on a machine with four times more work than cores.

| | librdkafka 2.0.2: least, median, most | 2.14.1 |
|---|---|---|
| Forward, then close | 412, 1,138, 1,749 | 381, 733, 1,421 |
| Refuse with code 6 | 854, 1,101, 2,992 | 370, 855, 2,234 |

Refusing gained nothing, so the close stays, and so does the pause.

## What the client table found

`scripts/clients` at 1,500 messages a second for each client, over six moves, against 1,000 a second over eight after the
changes. One run each, on a busy machine.

| Finding | Before | Cause | Change | After |
|---|---|---|---|---|
| Java without idempotence stored messages out of order | 6 of 132,000 | By the client's source, two: a direct batch overtakes forwarded ones, and batches that a close leaves unread are queued again in reverse. We did not tell them apart | A connection's first batch to a new leader waits 100 ms. A producer is throttled for 100 ms, and closed in that pause | 0 of 112,000 |
| kafka-python delivered records twice | 2 times | It can have a fetch waiting at both leaders, and its iterator takes both answers. Only Baton's old leader ever answers with new records | A Fetch below v11 is refused at once, and not served from the shadow | 0 |
| A drain never ended | At the first upgrade | We guessed that a library names itself on every connection. kafka-python does not, and was taken for kafkajs | Produce v8 and later also shows that a client is not kafkajs | It ends |
| kafka-python and kafkajs stored messages twice, on two overloaded cores | 5 and 13 | Each met a close. kafka-python discards answers that it reads together with one, and kafkajs was silent only because it was starved | kafka-python is paused for 1.4 s and closed after 1 s. kafkajs is no longer closed while the node leads anything | 0 in two runs |
| Java 2.8 stored a message out of order, on the same cores | 1 | It was silent for 15 ms only because it was starved, and had not been told to pause | Java is closed only in its pause, or after 1 s of silence | 0 in one run |
| librdkafka 2.14 stored a message twice | 1 in 23,000 | A draining node left Metadata too early: see below | It stays listed until it is empty | 0 |

kafka-python later delivered records twice again. Between the seal and the opening its fetch still waited at the old leader, while it could
already learn of the new one, so we blamed that, and now refuse such a fetch from the seal on, as Kafka would. The repeats went on, with no move at all.
Its heartbeat thread can take in an answer while `_create_fetch_requests` runs, which then asks for the same offset, and the iterator gives both answers.
Eight iterating clients on three crowded cores had 10 repeats in 110 s, and a probe in that method saw 13 such fetches. Six that used `poll()` had none.

A round trip to the old leader would follow the load better than a fixed 100 ms. Neither is a proof, since the last batch may still
be on its way from the client, and the timer needs no new message.

## No way to move a busy kafkajs

Its retry skips the brokers that have answered part of a `send`, and sends all that they now lead to the others. We looked through
its source for a failure that is safe, and found none.

| Option | Verdict |
|---|---|
| Store the batch, and then refuse it | It takes its sequence number back, so its next batch passes for a duplicate |
| Refuse only when the new leader is in another cluster | The parts that old nodes had answered are sent again, under new numbers. We saw this after a kill: one message at sequences 486 and 487 |
| Throttle it, and close in the pause | It queues the request, and the close fails that too |
| Close between two calls | It connects again with no refresh |

So it is forwarded until its own refresh.

## The duplicate that came with a close

The duplicate came 7 ms before a close in a drain, so we guessed that librdkafka discards an answer that it reads together with
one, as kafka-python does. Its source shows that it does not. Its debug log gave the cause:

1. The close makes it refresh its metadata, and also connect again, since it has a batch queued.
2. It sends that batch on the new connection, and the old node forwards it.
3. The metadata arrives, without the old node. From 2.10, it destroys such a broker, and sends again what was in flight there.

So a node now stays in Metadata until no client depends on it. Java is still told at once, as it keeps its connections.

| 24 producers through two rolling upgrades of 3 nodes, one run each | Sent | Brokers destroyed while up, with a request in flight | Stored twice |
|---|---|---|---|
| Unlisted once it leads nothing | 139,872 | 2 | 2, at those moments |
| Listed until it is empty | 165,768 | 0 | 0 |

The price is time: an upgrade took 37 and 39 s, against 29 and 31 s, on a busy machine.

## librdkafka's admin client

It caches each group's coordinator, and renews the entry with every use.

| Option | Verdict |
|---|---|
| `NOT_COORDINATOR` | The call fails, and the entry stays |
| Close the connection | It connects to the same node again |
| Leave the node out of Metadata | The entry then points to a destroyed broker, and calls time out |
| Fail its next attempt to connect | Chosen. With a call waiting, that makes it look the coordinator up, and the call succeeds |

Three such clients of 2.14 polled every 0.2, 1 and 5 s, one run each:

| | Before | After |
|---|---|---|
| Move and `retire` | Still waiting after 70 s | Retired in 15 s. 0 of 493 calls failed, with the old nodes off for the last 12 s |
| Rolling upgrade | 21 of 279 calls failed, and all did from then on | 0 of 1,105 failed. It took 65 s, against 38 s |

A fourth that polled every 30 s slept through the 12 s for which it was turned away, and timed out once the old nodes were off. A
longer time would hold up other clients of the same name, so the close now waits until its next call is near. Then none of its calls
failed, and `retire` took 29 s.

## No way to move Java's `assign` without an error

In the source of 4.4, a classic consumer forgets its coordinator in three cases: an error in an answer, a request that meets a
disconnection, or a commit that is made within the reconnect backoff, 50 ms, of noticing a close. The first two fail the commit.

| Option | Verdict |
|---|---|
| Answer with success, and then close | It works only if the next commit falls in those 50 ms. One that comes a little sooner crosses the close and fails, and a later one connects again |
| Leave the node out of Metadata | The coordinator's address is kept apart from Metadata |
| Throttle it, and close in the pause | The close fails the commit that is queued |
| Fail its next attempt to connect | That fails the queued commit too |
| Refuse only commits that it will retry | `commitSync` and `commitAsync` send the same bytes |
| Forward for ever | The commit fails when the node stops |

So one commit is refused, after it has been stored. A second reading of the source found no better way. Closing after every
commit until one falls in the window would, by calculation, spare two in three of the consumers that commit twice a second at random, and add 10 s to
each drain.

## The consumer that waited after a power loss

One delivery waited over 28 s on real machines, while writes waited 1.6 s. We repeated it on one machine, by dropping a node's packets for 3 s and
destroying its sockets meanwhile. Four Java producers waited 3.3 to 3.4 s, and their groups 18, 18, 21 and 30 s. The consumers' logs show a Fetch that
timed out after 30 s. A producer keeps sending, and so is reset as soon as the host is back. A consumer sends nothing behind its one fetch, and
`AbstractFetch` skips every partition of a node that has one pending, including those that the node takes up after its return.

Keeping leaders off a crashed node for 30 s would spare those consumers that learn of the failover by chance, and not the others. So nothing changed.

## The pause that kafka-python slept through

The last 59 sends of a run expired after 120 s. kafka-python keeps a throttle across a reconnection, and has no timer for its end. The test's steady
stream of new batches had always woken it, and an application that waits for each send makes none. Closing nearer to the throttle's end would be a race
with a busy client's next request, so its silent new connection is closed instead. Through one slow move, with 16 such producers, at least 2 had a
send fail before. With the second close none did, and the worst wait was 1.9 s (one run each).

## The Go clients

| Finding | Tried | Chosen |
|---|---|---|
| franz-go took a hint's epoch, and then insisted on OffsetForLeaderEpoch. After one move, 4,516 messages never reached its group, and after a kill 497 sends never ended | An epoch's true end would look like truncation, as fetches show newer batches under the known epoch | Every epoch ends where the log does. All 5,394 were then acknowledged and read. The API is hidden from libraries that would only pay a round trip for it |
| Sarama keeps to a leader until it fails, so a forwarded one never left | Its name is missing before some version after 1.45, and applications change its client id | It is also known by a batch with sequence 0, epoch -1 and no producer id. kafkajs leaves epoch 0 there |
| Idempotent Sarama 1.45 broke at 300 messages a second | Refusals: 9,014 errors, and 20 acknowledged messages lost. A throttle and a close: 22,893 errors. 1.50 had no failed send with either | It is forwarded, and `retire` says to restart it |
| Idempotent Sarama 1.50 went on failing after a failed send: 8 of 9 producers still did after 18 s, where all had recovered on Kafka in 6 s | It starts a new epoch, but queued messages keep their sequences, and each failure starts another. We parked such a batch and called it retriable, so more always queued | Past its first epoch, a gap is reported at once. All 9 recovered in 4 s |
| Sarama's `Consume` returned `EOF` in a move back | We had closed an idle connection a move earlier, to make it refresh. It had not noticed | Its connections are neither closed nor waited for once idle |

## Dismissing at a rate

A vacated node closed all its untold connections within 2.5 s of losing its last group shard, which all nodes do at about the same time. With 7,500
connections that is 3,000 refreshes a second from each node. Idle connections can go from the start of the move, if the partition that they last wrote to has
left. Tracking all of a connection's partitions would cost a set on the produce path, and a producer that has lost another one has had a hint anyway.
The rates, a 60th and then a tenth of the connections a second, are set by a move's length and by the 25 s of a stop. They were not tuned at full counts.

## The design as built

A node that is being drained or moved away from also closes the connections that
[still depend on it](../docs/migration.md#what-retire-checks), but a producer's only if it is Java, librdkafka, kafka-python,
aiokafka without idempotence, or franz-go with acknowledgements. A connection that has written with `acks=0` ends with a reset, so that its next write fails and is repeated.

A node closes its clients if it reaches no other node of its cluster, leads nothing and reaches no cluster's majority, or has almost no CPU.
But a retry can make a producer lose, repeat or reorder messages if it has no idempotence, or is kafkajs or Sarama before 1.50. **For 10 s of a cut that drops packets, such a
producer is neither closed nor refused, and its writes wait.** Other producers that a close troubles are kept for 1 s. A node that has lost a partition and cannot
reach its new leader refuses its fetches within about 2 s, so that clients look for that leader.

For 10 s after a change of leader, a producer's first batch to the new leader waits 100 ms, and then until the old
leader has confirmed that it has passed on all that has reached it under that client id. Give each producer its own, or
another's slow upload can hold it for 2 s for each partition. librdkafka sends each partition in a request of its own, so with a low
`max.in.flight` some of these waits add up: to 1 s on 180 partitions with 5 in flight, and **to 7 s with one**.

Java, librdkafka, kafka-python and other libraries that name themselves turn to a new leader with batches in flight. While such a producer is still
connected, the old leader confirms only after 250 ms and, for Java, a round trip of up to 500 ms. If that node stalls or is cut off, the producer
**waits up to 10 s** for it. After that the old leader's batches are refused, as on Kafka, and a retry comes out of order. Other libraries wait for
2 s at most, and not for a node that is down.

Java reorders batches that cross a close, so it is throttled first, and closed after a silence of 250 ms and twice the round trip of its handshake, up
to 1.5 s. Batches can still cross the close if the round trip is longer than that silence, or if the producer starts a burst just as a leaving node
closes it for having been idle or paused for 10 s.

kafka-python drops the answers that it reads together with a close, and would store their batches again. So it is sent a stray byte, which makes it close
the connection itself if it awaits no answer. One that stays silent is closed after 125 s, past its default delivery timeout.

## Details that the manual leaves out

These are as of 0.11.0.

### Order without idempotence

For 6 minutes after a change of leader, a producer's first batch to the new leader waits, normally under a second, until the old
one has passed on all that it had under that client id. A backlog there is awaited for up to 25 s, or 50 s for librdkafka.
Give each producer its own id, or another's backlog can hold it: for that long if it writes the same topic, and else for 2 s for each partition.
With a low `max.in.flight`, librdkafka's waits add up: to 1 s on 180 partitions with 5 in flight, and **to 7 s with one**.
If the old leader stalls or is cut off, the producer **waits up to 10 s**. After that a retry comes out of order, as on Kafka.
With a proxy or NAT between nodes, it also waits after a crash, which then looks like a cut.

An earlier batch can still be overtaken with no error:

- if it takes longer than those waits to reach the old leader,
- if the network loses it just as librdkafka, which has begun to use another topic, learns of its new leader,
- if the old leader leads again, and the producer turns to the one in between just after that, or
- if the producer changes leader after those 6 minutes, at its own metadata refresh, with batches in flight.

Java repeats batches that cross a close in reverse. Their leader [restores their order](bugs/burst-crosses-close.md), unless it changes just then, and holds that client id's batches for up to 1.5 s to do so.

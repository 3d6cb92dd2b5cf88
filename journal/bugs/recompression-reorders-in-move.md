# A move reordered a producer that was seconds behind

**Found by** a model tester of topic configs.

**How it showed.** librdkafka without idempotence wrote faster than nodes could recompress. In a planned move its order stepped back by thousands of records, with no error.

**Causes.** Any backlog at the old leader did it, in four ways.

| Cause | Fix |
|---|---|
| The old leader [confirmed](W5-pause-reorders.md) after 2 s, with requests unread, and the new one gave it up after 10 s | A connection with the producer's id that may write the topic is awaited until its backlog has been read: for up to 50 s for librdkafka and 25 s for others, which is within their timeouts |
| The old leader closed the connection to send the producer on, and dropped those requests. They came again behind newer ones | A plain producer with a backlog is not closed, and a new leader's question withdraws a close that awaits answers |
| A producer that came over 10 s after the change was not held at all | For 6 minutes a connection's first batch asks every node that has led in that time. Such a question waits for bytes in transit only where a connection is still being forwarded |
| A connection that waited at the new leader started no request, so its client was taken for stranded. It was given a stand-in's address, and wrote there | A producer counts as heard for as long as it awaits an answer |

**Wrong guess.** The first three fixes seemed enough, but the script still showed in two of eight runs. librdkafka's log then had a target's id at a source's address.

**Cost.** A producer waits behind a saturated namesake on the same topic for as long as that one's backlog lasts, up to those limits. In those 6 minutes a new
connection's first batch for each moved partition takes a round trip between nodes more. A drain waits up to 90 s for a plain producer that never catches up.

**What remains.** A backlog that outlasts the limit. One whose connection has so far written only other topics gets 2 s, as does one that is itself held by a
later change of leader. librdkafka can still refresh by itself in the milliseconds in which a close is on its way.

Three older cases stay too, each with its expected failure. A batch that reaches the old leader after it has confirmed, or that was sent before a leader in between,
looks like a batch that must not be awaited. And an idle Java producer can start a burst across its close. Each drain could wait 5 minutes for its own refresh instead, which was not tried.

**It came back** in [another form](second-change-reorders-backlog.md).

**Tests.** The last four of `UnreadWritesTest`, and `DetoursTest.aProducerThatAwaitsItsAnswersHasArrived`.

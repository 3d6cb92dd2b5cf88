# A move reordered producers that were 35 ms away

**Found by** the model tester of clients.

**How it showed.** Java producers without idempotence, behind a proxy that delayed each direction by 35 ms, had 3 to 30 records out of order in
three planned moves. So had Sarama 1.45, which [a move now only forwards](sarama-145-refusal-reorders.md).

**Cause.** Java and kafka-python queue unanswered batches again in reverse, so two that cross a close change places. Four rules assumed that a
client has no round trip:

- Java was closed 30 ms after a throttled answer, when all that it had sent before it heard of the throttle was still on its way.
- Either was closed after 1 s of silence with no throttle in force, or long after it had run out.
- A node that led nothing closed a busy Java after 3.5 s, throttled or not, and either after 2.5 s of silence.
- Sarama 1.50 and franz-go were sure to be refused for only 250 ms after a first refusal. A later batch could be forwarded, ahead of the retry.

**Fix.** Such a producer is closed only in a throttle, after a silence that is longer than its round trip. Java's is measured: it sends nothing
until it has the answer to ApiVersions, so the time to its next request is an upper bound, which no proxy hides. The silence is twice that and
250 ms, up to 1.5 s. kafka-python keeps its 1 s. Once a batch without idempotence has been refused, all later ones for moved partitions are too.

**What was ruled out.** Forwarding Java for good: at its own metadata refresh it changes leader with batches in flight. The kernel's round trip
ends at a proxy or a signpost.

**Cost.** Java without idempotence pauses for 250 ms and twice its measured round trip when it is sent on, and for 400 ms more on a node that still
leads another of its partitions. A drain or `retire` waits until such a producer has sent again, or has been silent for 10 s.

**Result.** Java 2.8 had no record out of order at 0, 35 and 150 ms, where it had 108 at 150 ms before. Nor had Java 4.4, kafka-python and librdkafka
at 150 ms. With three such realms on four cores, three runs of six still reordered. The two with a log showed retries after `REQUEST_TIMED_OUT`, and
no crossed close. Each passed when it ran alone.

**What remains.** A round trip that grows beyond the silence. A producer that sends nothing gets no answer that could throttle it, so a leaving node
closes it after 10 s of silence, and a burst that starts in that round trip can change places. Sarama 1.45 has no handshake to measure, so the lull
in which a drain or `retire` refuses it is still judged as if it were near.

No node can spare the idle producer that close. Java's `NetworkClient` fails a lost connection's requests from the oldest, and
`RecordAccumulator.reenqueue` puts each batch without sequences at the head of its queue. A refusal takes the same path, so a Kafka broker that
stops has the same effect.

| Way | Why it is no better |
|---|---|
| Tell it first | An answer needs a request, and any other bytes make it drop the connection |
| Store the batches that cross the close | Their answers cannot be sent, so they are stored twice |
| Wait for its own refresh | That takes 5 minutes, and may go to any node. Every drain would have to wait so long, where a client may hold one up for 90 s, and SIGTERM for 25 s |

**Test.** `DistantProducersTest`, of which `noBurstCrossesTheCloseOfADormantOne` is expected to fail.

# What clients see of an adoption

Every cut of an [adoption](adopting-kafka.md) is an election of Kafka's, so clients get Kafka's refusals, and not Baton's forwarding.
This entry has what that costs them, and what Baton could remove.

    scripts/measure adopt --load depot    # adopt, give back, adopt, release, retire, kill Kafka, read all back
    scripts/measure adopt-applications    # the same under Kafka Streams and Connect
    scripts/clients adoption              # and under the stock libraries

Except for the full `depot`, three brokers, three nodes and the clients shared five cores of a busy host, and used them up. The clients of a crashed run took 0.4 of those cores throughout. Kafka is 4.4.0 unless named.

## `depot`

Three brokers, five nodes and the load shared 32 cores and one disk. Commits were synchronous. Neither run had a violation, a client error or a rebalance,
and **both missed the limit of 3 s**, in the first cuts of the first full wave.

| Worst wait, s | On Kafka | A wave of 5% | Adopted | Given back | Adopted again | Released | Log lines of cancelled cuts |
|---|---|---|---|---|---|---|---|
| Before "Rest after a slow cut" | not timed | none | **4.3** | 1.8 | 1.2 | 0.2 | 22 |
| With it, and a warm-up of 45 s | 0.1 | 2.1 | **4.8** | 1.6 | 1.2 | 0.3 | 22 |

The cause is not traced. In both runs a node was declared slow for its disk, at an unrecorded time, and in the second about five cores were idle. So the shared disk is a suspect.
Cold code is another, as the second adoption does the same work with a quarter of the wait. On five cores, the compilers of both sides took 1.9 cores during the first cuts, and no method of Baton's stood out.
The next run should give Kafka its own machines.

## The pace

Kafka's brokers answer a connection's requests one at a time. So a write that waits for one partition holds up the rest, and while elections follow each other a producer meets one stall after another.

On the way back, a producer with a single partition waited either 0.2 to 0.5 s, or 1.3 s. The difference fits `replica.fetch.backoff.ms`, for which a follower pauses if it hears of the election before its leader.

| The way back, 300 partitions | Worst wait of each run, s | Took, s |
|---|---|---|
| A window that follows the time for which writes are closed ("Pace the way back to Kafka by how long writes are closed") | 2.4, 2.2, 2.5 | 9 to 11 |
| **That, in groups with a rest of 1.3 s** (`ReturnPace`) | 1.4, 1.5 | 11, 15 |

Two more runs of the second took 15 and 18 s, and most of their timelines were not kept. One reached at least 1.8 s.
The fixed rate that came before both gave 2.8 and 2.9 s, under [another load](adopting-kafka.md#the-pace-of-cuts).

Cuts now rest too, after one that closed writes for over 0.5 s. With 240 partitions, run in turn, the whole job's worst waits were 2.4 and 3.3 s with that rest, and 3.3 and 4.9 s without.
That proves no gain: the 4.9 s came before any cut, and the first adoption alone had 2.4 and 2.1 s against 1.9 and 3.4 s.

## Libraries

In one run of 25 setups, every acknowledged commit was kept. No producer of Java or librdkafka with idempotence had an error, a repeat or a reordering.
Acknowledgements took up to 3.4 s, and 4.6 s in kafka-go and 6.6 s in librdkafka 1.9 without idempotence, so the run failed on waits.

| Client | What it met |
|---|---|
| Producers without idempotence | Up to 14 repeats and 22 reorderings in about 3,400 messages. Kafka refuses a write that it has stored, if the election comes before the acknowledgement |
| kafkajs with idempotence | One of two reported success for 4 messages that were not stored, which [has been fixed since](bugs/kafkajs-drops-at-a-cut.md) |
| Sarama 1.45 with idempotence | One send failed on its own assertion. The test now leaves it out |
| Groups of Java, librdkafka and kafka-python | No rebalance, with either protocol |
| Groups of kafkajs, Sarama and kafka-go | They rejoined, and kafkajs's waited up to 10 s |
| librdkafka's admin client, listing offsets | It crashed the test's process at the release. The fault fits [its bug at `NOT_COORDINATOR`](https://github.com/confluentinc/librdkafka/issues/5040), so the test now looks with consumers |
| Two Connect workers and two instances of Streams | Exact results for 6,820 lines, and no rebalance. Their replacements restored all state from Baton |

franz-go was not run. [The control](bugs/what-only-kafka-answers.md), a rolling restart of Kafka, loses and repeats messages too.

## Asynchronous commits

Each Java or kafka-python consumer that commits asynchronously lost one commit at the release, and so did Connect's sink. librdkafka's lost none.
Kafka's broker answers `NOT_COORDINATOR` to the first group request after the election, and those libraries do not retry. Baton is not on that connection.
These ways round it were thought through, and not built.

| Option | Why it fails |
|---|---|
| Forward, as Baton's nodes do | Kafka's brokers do not |
| Close the connection in a lull | Nothing makes a broker close one client, and a close also fails the commit that it crosses |
| Elect just before a heartbeat | Heartbeats cannot be seen from outside, and a partition's members do not beat together |
| Name Baton as the coordinator early, and pass requests to Kafka | A client asks again only after a refusal |

## Look-ups while Kafka is down

A node used to relay each Metadata or FindCoordinator request to one broker at random. Now it asks another as well after 400 ms, passes over those that have failed, and answers by itself once all have (`LookUps`).
It then gives Kafka's partitions no leader, and names no coordinator for transactions. With a timeout of 2 s for a broker, a saturated node closed two clients while Kafka was up, so that is 5 s again.

Always answering from the node's own routes would be simpler. But they show an election only once it has been logged, and Baton's Metadata omits Kafka's brokers.

# Forgetting producers

A table of 250,000 evicted its idlest 5,000, however young. After 262,000 producers in 21 s, a retry at sequence 0 was stored twice. The simulator
missed it because it never had more than a few dozen producers, so the limits are now a node's settings, and a quarter of the seeds make them tiny.

## Who is forgotten

Only an entry forgets, and only producers that have been idle for an hour. Newcomers are refused by the leader before it appends, which also works
while 0.1.0 folds the same log. The entry is appended even when it will find nobody: a full table takes no batches, so its time would stand still.

A follower must fold what it is sent, so a node's bound cannot be enforced by the node. It publishes a share for each replica, and leaders obey
the least. A plain "full" flag would have let one topic shut out the newcomers of all others.

| To know that an id may have been forgotten | Verdict |
|---|---|
| One high-water mark | Ids rise only within a node's block, so it would refuse most new producers |
| A Bloom filter | It fills up, and then refuses everyone |
| The batch's timestamp | The application sets it |
| Note the refusal, and take any later epoch | A stray of epoch 4 would let in the retry of epoch 5 |
| 1,024 ranges of ids, each with its last epoch | **Chosen.** A producer that is covered by mistake starts a new epoch and loses nothing |

Java answers `UNKNOWN_PRODUCER_ID` by renumbering, which doubles a true retry. So the node first looks for the batch in the log.

The search can miss: the node has no replica, searches queue, or the copy lies over 16 MiB past its timestamp. Failing every miss would fail the first send of most
producers that wake up on a busy partition. So a batch made in the last half hour is taken to be new. An older one is retried if the search did not run, and fails
if it ran out. The price falls on an application that sets old timestamps and sleeps for an hour on a full table: one send fails, where nothing was wrong.

Below level 4 the evicted ranges were at first kept only in memory, as replicas differ in them. But a snapshot may differ too, so long as the fold does not read it.

From level 11 a producer first [leaves its last batch behind](bugs/forgotten-retry-stored-twice.md), and all this applies only once that is dropped too.

## Other records under a taken sequence

The batch's CRC will not do, as kafkajs encodes each retry anew. The fingerprint covers keys and values only.

## A topic that is created again

| Option | Verdict |
|---|---|
| Take any first sequence, as Kafka does | A second batch overtakes a refused first, which librdkafka then reports as delivered |
| Answer `UNKNOWN_PRODUCER_ID` | By its source, fatal in librdkafka after any other error on that batch |
| Take any start from an id older than the topic | Most long-lived producers are older than a new topic, and can overtake as above |
| Carry the whole table over | Exact, but up to 250,000 rows for each partition in the catalog |
| 16 ranges of the deleted topic's ids, and proof that the batch is the oldest | **Chosen.** The proof is that a connection sends its oldest refused batch again first. It costs one retry |

## Rows

The table alone, on a loaded machine, so the times are rough. Each batch is checked for a retry and then admitted.

| | 0.1.0 | Now |
|---|--:|--:|
| Allocated for a batch | 320 to 336 B | 0 |
| A batch, among 100 producers | 354 to 390 ns | 207 to 225 ns |
| A batch, among 40,000 | 727 to 836 ns | 533 to 674 ns |
| A producer, with its share of the map | 65 to 71 B | 78 to 87 B, with 20 B of fingerprints |
| A snapshot of 40,000, encoded | 51 to 53 ms, 3.9 MB | 7 to 9 ms, 2.2 MB |

Fixed rows of 64 bytes would spare the unpacking, but hold five batches from one node, and every move gives each producer ten from two.
Under the old rules, both builds gave the same verdicts and snapshots over two million random batches, with evictions and ageing.

## Details that the manual leaves out

These are as of 0.11.0.

### What a retry is told

- A batch that is refused as out of sequence, too large or scheduled too far ahead is not stored later by a copy that
  was still on its way.
- A retry gets its first offset back. The partition remembers the offsets of a producer's last few batches, and searches
  the log for an older one. If the log cannot be read, or the search [costs too much](../docs/limits.md#back-pressure),
  it is not acknowledged. Java and librdkafka are told that its sequence is taken. They reuse none that Baton would acknowledge, so they report
  success with **offset -1**. Any other client gets an error that says "perhaps stored".
- A partition remembers every producer that has written in the last hour, and [refuses new ones](../docs/limits.md#a-realm)
  rather than forget one. Given room, it remembers a producer for 26 weeks.
- From feature level 11, a producer that must make room leaves [its last batch](../docs/limits.md#a-realm) behind, and later goes on from it.
- Once that is forgotten too, its batch is never stored, and is acknowledged if the search finds it. If it is certainly not in
  the log, Java and librdkafka send it again in a new epoch. Otherwise that send fails.
- A producer carries on when its topic is deleted and created again.

### Limits

| Limit | Value | Past it |
|---|---|---|
| Users, ACLs, and a cluster's own blocked users | 50,000, 100,000, and 1,000 | Adding more is refused |
| Different changes of one topic, user or ACL that wait at once | 1,000. They are made one at a time | `REQUEST_TIMED_OUT`, with no effect |
| Idempotent producers that are remembered | 250,000 on a partition, or one for each 4 KiB of a heap under 1 GiB. A node also forgets them beyond one for each KiB of heap. One counts twice from a final refusal until its next batch | Those idle for an hour [make room](../docs/guarantees.md#3-a-retry-is-stored-at-most-once). Until one is, others get `NOT_ENOUGH_REPLICAS` |
| Last batches of idle producers beyond those | Four for each that the partition remembers | The oldest are forgotten. Unless it is Java or librdkafka, such a producer's sends there fail until it is replaced |
| Producers that have skipped a sequence | 50,000 on a partition, and one for each 4 KiB of a node's heap beyond four on each | The oldest must retry for 10 s more before it gets `OUT_OF_ORDER_SEQUENCE_NUMBER` |
| Deleted topics whose producers can carry on under the same name | The last 1,000 | `OUT_OF_ORDER_SEQUENCE_NUMBER` |
| Pending scheduled messages, at 8 bytes of memory each, and 128 for each unbroken run of an open transaction's | An eleventh of a node's heap, up to 24 million at 2 GiB. A partition may have half of that | `NOT_ENOUGH_REPLICAS` |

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

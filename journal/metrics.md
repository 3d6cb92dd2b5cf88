# What monitoring may cost

## The problem

Almost every request holds one record, so whatever is measured for each one shows in the result. An idle node should stay small, and a
page that shows 24,000 partitions must not hold up the one thread that runs the protocol.

| Choice | Instead of | Why |
|---|---|---|
| Plain counts in fixed buckets, which Micrometer reads at a scrape | Micrometer's timers | A record took 2 to 7 ns against 103 to 105 ns, in four rounds of a plain loop. The same counts also travel to the page |
| Micrometer is loaded by the first scrape | Loading it at the start | The first scrape took 100 to 130 ms and added 3 to 8 MB, on two nodes |
| Nodes are asked for their figures while a page is open | Figures in every heartbeat | Heartbeats ride on every envelope, watched or not |
| The loop counts 250 partitions a turn, into 2 bytes each | `/v1/partitions` | At 24,000 partitions that is 3.4 MB, and each call held a probe for 12 to 24 ms. The summary is 81 kB |
| Seal to open by a wall-clock stamp in the next leg | One clock, on the old leader | That would add the way back, and up to 10 ms for which routes are batched, to a figure whose target is 20 ms. The stamp also gives every node the time that the route took to reach it |
| Groups and topics at `/v1/metrics`, behind a secret | Labels on `/metrics` | That path needs no secret because it holds no names, and existing scrapers would have got up to 100 times the series |
| A topic's bytes written are its histories' growth between scrapes | A count in the produce path | No message pays. The price is up to one scrape's worth of error at a change of leader |
| Retention used, as a ratio by chunk | Seconds until a record is lost | A limit in bytes has no deadline without a rate. The ratio covers both limits, and is 1 exactly when the chunk may go |
| Each client loop has its own counters of answers, which a scrape sums | Shared counters | No thread writes another's. Counting a fetch took 9 to 13 ns of CPU and allocated nothing, in eight rounds of a plain loop on a busy machine |
| An answer counts once for each distinct error | Once for each partition | One wide fetch would look like thousands of failures |
| Error codes in Kafka's generated classes are found by reflection | Parsing the answer again for Kafka's `errorCounts` | That allocated 5 MB for a Metadata answer of 24,000 partitions, against 8 kB |

## Wrong guesses

- **That the page could borrow `move status` as it was.** Each call held the loop for some 12 ms at 24,000 partitions. It now works in
  slices too.
- **That forwarded requests show clients left behind by a move.** A steady cluster forwarded 60 a second from one node: a group's
  commits go from its coordinator to each partition's leader. Producers' batches now have a count of their own.
- **That a sample of unavailable partitions is zero in a healthy move.** A few are always sealed. The example alert subtracts them.
- **That one p99 over all nodes would show slow writes.** With two of a target's three nodes paused, the third had a p99 of 3 s and the realm
  one of 30 ms: producers that wait send few batches. The page and the alert now go node by node.
- **That reflection would be cheap beside encoding.** On that Metadata answer it took 2.6 to 4.7 ms of CPU, encoding 1.3 to 5.9 ms, and
  parsing again 2.4 to 5.7 ms. So Metadata has a plain loop of its own, which took 0.05 to 0.06 ms.

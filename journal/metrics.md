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

## The whole wait

The page once showed 3 ms while applications waited 30 s. It timed a batch from its admission, and only once it was answered. Flow control makes that worse, as it moves the wait into sockets and producers.

| Choice | Instead of | Why |
|---|---|---|
| While a write is held back, marks of how far its stream has arrived, four times a second (`WaitingWrites`) | The age of the connection's backlog | A producer that always has a request ready would seem to wait for ever. The marks err on the short side, and cost a system call only if bytes lie in the kernel |
| The longest wait of the last seconds | A second histogram | A histogram counts a wait only when it ends, and producers that wait send few requests. A write pays two looks at the clock, and allocates nothing |
| The age of records by their timestamps, ignoring those over 5 minutes | That age less the connection's least, which cancels a clock's error | After a handoff or a timeout, a connection's first batch is already old. So the age is called what it is, and alerts only while a resource is short |
| The wait, the age and two notes in every envelope | Asking nodes, as for the page's other figures | A node that is short of CPU does not answer in time. All but the wait, which was there, are absent while there is room |

Three nodes, the bench's eight stock producers and a browser shared four cores. Each node's ration lasted 34 s, and each row is one run.

| Ration of each node | Bench's longest acknowledgement | Longest wait shown | Age of records shown | Shown as short |
|---|---|---|---|---|
| 1.5 MB a second of disk, under 4,000 messages a second | 29.1 s | 17.8 s | 28.9 s | Disk, after 7 to 10 s |
| 0.2 cores, under 12,000 | 11.6 s | 2.5 s | 11.3 s | CPU, within 4 s |

So even the whole wait at the node can be a fifth of the application's, and only the age of records comes near it.

## Wrong guesses

- **That a node's room could be shown as it is measured.** With too little CPU all three nodes were also "short of network", as a late loop lengthens round trips. The status now names only the CPU then.
- **That the page could borrow `move status` as it was.** Each call held the loop for some 12 ms at 24,000 partitions. It now works in
  slices too.
- **That forwarded requests show clients left behind by a move.** A steady cluster forwarded 60 a second from one node: a group's
  commits go from its coordinator to each partition's leader. Producers' batches now have a count of their own.
- **That a sample of unavailable partitions is zero in a healthy move.** A few are always sealed. The example alert subtracts them.
- **That one p99 over all nodes would show slow writes.** With two of a target's three nodes paused, the third had a p99 of 3 s and the realm
  one of 30 ms: producers that wait send few batches. The page and the alert now go node by node.
- **That reflection would be cheap beside encoding.** On that Metadata answer it took 2.6 to 4.7 ms of CPU, encoding 1.3 to 5.9 ms, and
  parsing again 2.4 to 5.7 ms. So Metadata has a plain loop of its own, which took 0.05 to 0.06 ms.

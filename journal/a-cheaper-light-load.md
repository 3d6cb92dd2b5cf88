# A cheaper light load

**Problem.** At one node's share of Northwind the light load cost about 85 µs of CPU a message, two thirds of what the servers did. It would be the
next limit, and a full run would need more load hosts than nodes. It must go on sending what stock clients send, and checking every answer.

**Method.** The machine was shared, with a quarter to a half of its cores stolen. Taking builds in turn failed: a slow server makes producers and
consumers batch, and the requests for a message ran from 0.8 to 1.6 between runs, which hid every gain. So the builds ran *at the same time* against one
node, each as one worker of `northwind` at 5,000 messages a second, after 30 s of warm-up. Their request counts then agree. Figures are µs of CPU
for a message, for each round. They are inflated by the machine, so read only the differences.

| Change, each on top of the last | Light thread, user time | Whole worker |
|---|---|---|
| Before | 41, 49, 46 | 100, 120, 107 |
| `java.nio` and two shared buffers, in place of Netty | 35, 47, 38 | 88, 119, 105 |
| Produce, Fetch and fetch sessions by hand | 32, 40, 33 | 90, 113, 102 |
| Random values by the word, and a table that narrows the search for a Zipf key | 29, 35, 35 | 89, 112, 97 |
| No stock witnesses in this worker, and audits of ten groups a request. This build also keeps the stages of waits | 29, 35, 35 | 64, 82, 78 |

A second series, from that last build:

| Change | Light thread, user time | Whole worker | |
|---|---|---|---|
| None | 33, 36 | 72, 72 | |
| Values written and checked in the socket's buffer | 32, 34 | 71, 69 | Kept |
| And the JVM's usual inlining | 29, 30 | 70, 68 | Dropped: the compiler took back what the thread saved |
| And its usual pruning of paths | 27, 30 | 70, 70 | Dropped, for the same reason |
| And the parallel collector | 28, 25 | 71, 69 | Dropped |

The third series gave a worker more to do. Its three nodes were saturated, so only 0.5 to 0.8 requests went with a message, and fewest in the last row.

| Worker | Light thread, user time | Whole worker |
|---|---|---|
| Before, at 9,400 a second | 26, 26, 32 | 54, 64, 69 |
| Now, at 9,400 | 21, 22, 22 | 45, 55, 52 |
| Now, at 15,000 | 16, 16, 18 | 32, 37, 39 |

**Choice.** All of the first table, and up to 15,000 messages a second for a worker. Every fifth worker keeps its witnesses, which still gives `counts`
one of each kind of group. A worker at 20,000 was not tried: its one thread would be so busy that it added to the waits that it reports.

**Wrong guesses.**

- That the codecs were the cost. They were a tenth. The stock producer, consumer and admin client, with the compiler that they kept busy, were two fifths
  of a worker, for 2% of its messages.
- That the cost is for each message. Much of it is for each wake-up, as the thread sleeps once a millisecond and comes back to cold caches.

**What is left.** Half of the thread's time is the kernel's, and half of that wakes the broker, which depends on the broker. No method of ours takes more than
2% of a worker. Holding all writes to the end of a turn would wake the broker less often, but would make the load easier, so it was not tried.

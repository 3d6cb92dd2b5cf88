# Allocating less for a message

**Problem.** A message of `share` allocated about 5 KB over three nodes, and the goal is 1.5. **It is missed:** a quarter has gone, and no CPU was gained or lost that these runs can show.

## The latest batches

The largest part was the copy of each batch that a client loop keeps for its consumers (`Tail`). A waiting fetch can refer to such a batch for 30 s, so its memory cannot simply be used again.

| Option | Verdict |
|---|---|
| Each answer copies what it reads | Not built. A batch that wakes thousands of consumers would be copied for each, all in one turn |
| Answers pin the chunks of a ring | Not built. One small batch would keep a whole chunk, and a missed pin would send another batch's bytes |
| Chunks, and a handle that lets go of its chunk when it is evicted | Kept (`BatchChunks`, `CachedBatch`) |

If an answer still holds an evicted batch, the payload moves to an array of its own. Otherwise the handle has no bytes any more, so a wrong count costs a copy or a connection, and never gives a wrong record.
A chunk returns only once all of its batches have been evicted, in whatever order. The handle is 48 bytes. The price is that each client loop that watches a partition has its own copy, and that a forked loop still makes one more.

## Small objects

These were measured only together. Each figure is its size in the profiles before.

| Change | Bytes |
|---|--:|
| The journal's and the store's `Backlog` are views | 110 |
| Lists of tasks and events are used again, and timers are linked | Up to 100 |
| `ShortList` for a request's partitions and batches | About 60 |
| The fold keeps its `RowOwners`, which only a compiler that inlines little had to allocate | 90 |
| A replica keeps its journal record's writer, and a leader its array of clocks | 95 |
| A request's buffer keeps its `ByteBuffer` | 50 |
| No closure to start a request or wake a fetch, and no stream over an empty schedule | 60 |

## Figures

`IN_MEMORY=yes TRAIN=no SECONDS_TIMED=12 scripts/measure share --rate 16000 --warm-up 28s`, in turns, with nodes and load on four cores of a busy machine. So the compilers inline little, as on
any node under six cores. The last column's build also has a quarter of an hour of other changes.

| For a message | Before | With the chunks | With both |
|---|---|---|---|
| Bytes allocated | 5,724, 5,407, 5,757 | 5,006 | 4,112, 4,121, 4,005 |
| Protocol loops, µs | 65.1, 62.3, 59.6 | 59.4 | 61.1, 64.7, 57.0 |
| Client loops, µs | 56.5, 53.9, 53.5 | 54.4 | 53.0, 55.8, 52.4 |
| All of the servers, µs | 148.2, 142.1, 138.7 | 139.5 | 144.2, 144.9, 131.7 |
| The load's µs, which show the host's drift | 67.8, 66.9, 63.6 | 65.0 | 66.9, 68.0, 61.9 |

**The script used to report too much.** It read the threads' allocations outside two scrapes of metrics, and divided by the shorter time between the other counters. In runs of 10 s on four cores it gave 6.0 KB where a profile had 4.1. All figures
above are from the mended script, which agrees with the profile to 7%. Earlier figures cannot be compared with them.

## What is left

From one profile of that run, 4.2 KB in all. The last three rows depend much on time and not on messages, so their share should be smaller at 75,000 a second. That was not measured.

| Part | Bytes | Its largest objects |
|---|--:|---|
| The leader | 730 | `Reply` 230, `Calls.Pending` 110, `CachedBatch` 50 |
| Produce at the port | 580 | The Protobuf request 270, `PartitionWrite` 115 |
| Fetch, 0.87 for a message | 570 | `LongPoll` and its routing 160, `Share` 60 |
| Peers and followers | 460 | Unpacked `PartitionId`s, envelopes' headers |
| Connections | 450 | `Exchange` 240, the parsed header 100 |
| Commits, 0.06 for a message, and other calls | 570 | Protobuf's builders |
| The store's and the journal's threads | 500 | Moving tail files 95 |
| Timers and the rest | 330 | Reports, checkpoints |

No object has over 6%. A write and its fetch make some fifty, so 1.5 KB needs most of them gone. Two ways were reckoned, and not built:

- **A stored batch's offsets as two numbers, with no `Reply`.** It saves 200 bytes, and gives each of five layers a second way to finish a write.
- **A connection that keeps its poll and its exchanges.** It saves up to 800. But timers and late reads refer to a poll after its answer, and [a connection's objects are cold](client-sockets.md), so it would probably cost time.

# Aborted transactions are found in the records

A `read_committed` fetch must name the aborted transactions among its batches. Kafka keeps a file of them beside each segment.
Baton has no segments that belong to the log, and all that a partition knows must cross a seal, in its state or in its history.

## Options

| Option | For | Against |
|---|---|---|
| List every abort in the state | Least code | The state is copied at each checkpoint and handoff. Ten aborts a second make 6 million in a week |
| A lane of history, as scheduled messages have. This was the plan | Reads nothing twice | Copying, write-offs, `recover` and the import from Kafka must each learn of it. It can be lost while its records survive, and then they can never be read |
| Leave aborted batches out of answers | Less traffic | The node must still know which they are |
| **Note where aborts lie, and read the batches' headers there** | The records are already copied, verified and trimmed, and cannot disagree with themselves | A consumer that is far behind reads part of a chunk twice |

Only the last was built. The others were rejected by reasoning.

For each chunk the state has one span, from the first aborted batch to the last abort's marker (`Aborts`). A transaction that reaches across chunks is listed,
as its marker may be gigabytes away. So are the latest 128, so that a consumer that keeps up reads nothing twice. A scan stops once every transaction in the fetch has ended,
and the next fetch goes on from there (`AbortSearch`). Compaction uses the same search.

The state still grows with aborts that cross chunks: at most those open at each boundary. At 100,000 the partition refuses new transactions.

## What it costs

Eight Java 4.4 producers wrote 1,369 transactions, 27,429 records of 2 KB, to one partition during a move, and aborted each by the toss of a coin.
Then one Java 4.4 consumer read all of it from `packs`, in turns. Six nodes and the client shared 3 cores of a busy machine.

| Isolation | ms, in the order of the runs |
|---|---|
| `read_committed` | 1,593, 941, 899, 968 |
| `read_uncommitted` | 951, 747, 851, 1,060 |

The first run has the scan, but also a cold JVM, and the two were not measured apart. Java 2.8 and 4.4, librdkafka 1.9 and 2.14 and kafkajs each got exactly the committed records,
and the right table from a compacted copy of the topic.

Simulated runs have too few aborts to search. So a build that lists no recent ones, and reads 300 bytes at a time, ran 120 seeds of `--kind transactions`.
It made 129,824 such reads and 409 swaps, and no reader got a wrong record.

## What went wrong

- The story that checks the search passed with a scan that stopped too early. Every node began at the same offsets, and later reads used the finished scan. Each now begins elsewhere.
- Ports are told the offset below which aborts may lie. At first it fell to zero once compaction had removed them all, and the port heard that before it heard to drop its cached batches. It now never falls.
- A write-off can take an abort's marker out of a span. A scan cannot tell that from a lost commit, so it hid what was open at the gap, until spans got [a sketch](bugs/write-off-hides-committed-transaction.md).

## The design as built

A partition's **stable offset** is where its oldest open transaction begins (`TransactionTable`). A marker takes an offset only where its transaction has records.
The state lists the latest aborted transactions, and those that reach across chunks. For the rest it notes one span in each chunk, in whose batches' headers a fetch finds them (`Aborts`, `AbortSearch`).

# Java's commit can overtake its own records

**Found by** a model tester's ledger, as one of 5,037 transfers from four libraries. Java 4.4 was told that it had committed, and its records were aborted.
`commitTransaction()` had returned 50 ms before any of them was acknowledged, and each was stored next to the following transaction's.

**Cause.** It is the client's own. Its sender thread asks whether batches are incomplete, and only then takes the lock under which it picks its next request.
If the application sends and commits between the two, EndTxn goes first. The batches get the next epoch, and share the next transaction's fate. The offsets commit without them.
It needs a sender with no batch outstanding that loses its core just there, as when it has woken the application from `sendOffsetsToTransaction`.

**On Kafka 4.4**, 24 producers on three cores each sent an offset, then a record, and committed, for 30 s. They aborted the next transaction if a commit returned early.

| Before `commitTransaction()` | Commits | Records lost |
|---|---|---|
| Nothing | 6,391 | 1 |
| `flush()` | 10,475 | 0 |

Those counts are too small to prove the remedy. It holds because a flush leaves no batch to overtake.

**Why it stays.** A broker sees a valid transaction of offsets, and then a valid one of records. It has acknowledged the first before it hears of the second.

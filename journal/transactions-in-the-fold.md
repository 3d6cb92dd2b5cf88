# Transactions in the fold

A seal must never wait for a transaction. So all that a data partition knows of one is in its state: what is open, from which offset, and which scheduled messages it withholds (`TransactionTable`).

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| The next transaction overtakes the last one's marker | The leader holds it, and appends it straight behind the marker, so both share a sync (`MarkerWaits`). The fold still has the last word | A refusal, as clients then back off. Holding only after the fold's verdict, which logs the batch twice |
| How long ended transactions are remembered | For the latest 256 producers. An older one can open again, is never acknowledged, and is aborted once the leader asks its coordinator | As long as the producer's sequences. A partition can get a marker and no batch, so that needs a second kind of row under the producers' budget |
| New clients' epochs in the ranges of forgotten producers | They are forgotten as of epoch zero | Leaving them out altogether. An old client numbers on across transactions, and kafkajs never starts an epoch, so the partition must know that it may resume at any sequence |
| Scheduled messages | They enter their lane at once, with 2^62 added to their time until the commit | Keeping their times with the transaction, at three times the memory |
| Who drops aborted records in compaction | The core, by batches' headers (`CommittedBatches`) | The cleaner, which the simulator replaces, so the rule would be written twice |
| The transactional flag in cleaned batches | It stays. A consumer takes a transaction for committed unless it is told otherwise | Clearing it, which changes Kafka's checksum for no gain |

## What a plain batch pays

A partition that has had no transaction has no table. One thread folded 200-byte idempotent batches of eight producers into a store that discards them, in turns with the last release, on a machine with a load of 80.

| CPU time for a batch, ns | Medians of four runs | Best round of each |
|---|---|---|
| Before | 253, 276, 194, 186 | 183, 171, 183, 180 |
| After | 395, 212, 221, 206 | 271, 181, 194, 190 |

That is 10 to 30 ns on each replica in the quieter runs, and 140 in the worst, of about 90 µs for a message in all. It includes the other changes that the fold had by then. No whole realm was measured.

## What went wrong

A forgotten old client in epoch zero was still refused with `UNKNOWN_PRODUCER_ID`, by a check that had been copied and not moved. The unit test used epoch 900. One seed in 180 found it.

A follower holds back acknowledgements of records while its store is behind. A marker is no record, and acknowledgements are cumulative, so markers seemed to defeat that.
A story that was written to show it passed: whatever follows a held acknowledgement in its term is held too.

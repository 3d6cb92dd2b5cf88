# After an abort, librdkafka's next record was acknowledged and not stored

**Open. Found by** a model tester's ledger, once in two runs with 4,772 transfers and 20 faults. No test reproduces it.

**What the client recorded.** A node was paused for 2 s as a move began.

1. librdkafka 2.14.1 sent a record. Its TxnOffsetCommit then failed with `_DESTROY_BROKER`, which it gives when a node leaves Metadata.
2. The application aborted. The send failed with `_PURGE_QUEUE`, though the record was stored, at offset 1069.
3. The next transaction's record for that partition was acknowledged with offset 1069, and its commit succeeded.
4. No consumer got that record, even with `read_uncommitted`. The transaction's other two records were read.

**Likely cause.** librdkafka kept its epoch and gave the purged record's sequence to the next one, which the partition took for a retry.
That is inferred from the offsets, as the run has no trace of the requests. Kafka too knows a retry by its epoch and sequence, but this was not tried there.
Baton had given up the silent node within a second, so a short pause is enough.

**Remedy.** A new producer has a new epoch, so start one after an abort in which a send failed. Baton could refuse a retry whose records differ from the stored batch's. Neither was tried.

# An aborted transaction's offset can commit with the next one

**Open. Found by** a model tester's ledger, where a librdkafka 2.14 pipeline skipped one input in a run of 6,111 transfers and 13 faults.

**What the client recorded.** The clusters were cut apart for 1 s in mid-move, while a TxnOffsetCommit awaited its answer. librdkafka failed it with `_DESTROY_BROKER`,
which it gives when a node leaves Metadata. The application aborted, and its next transaction, for another input partition, committed after the cut.
At the next rebalances two members started past the aborted record, though every transaction with that offset had aborted.

**Cause**, inferred with no trace of the nodes. The request reached the group's shard after the cut. Before KIP-890 it names only an epoch, which such an abort keeps,
so it joined the transaction that was open by then. `RequestOrder` stops it only once a later TxnOffsetCommit has been accepted.

**Not tried.** Kafka has the same gap in its protocol, but this case was not run on it. The first TxnOffsetCommit after an abort could be made to show that its client still waits,
as an EndTxn on another connection must. Here the client had given that connection up, so that should refuse it.

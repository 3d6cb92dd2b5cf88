# An aborted transaction's offset committed with the next one

**Found by** a model tester's ledger, where a librdkafka 2.14 pipeline skipped one input in a run of 6,111 transfers and 13 faults.

**What the client recorded.** The clusters were cut apart for 1 s in mid-move, while a TxnOffsetCommit awaited its answer. librdkafka failed it with `_DESTROY_BROKER`,
which it gives when a node leaves Metadata. The application aborted, and its next transaction, for another input partition, committed after the cut.
At the next rebalances two members started past the aborted record, though every transaction with that offset had aborted.

**Cause.** Before KIP-890 the request names only an epoch, which such an abort keeps. So a late one joined whichever transaction was open.
`RequestOrder` stopped it only once a later TxnOffsetCommit had been accepted. The ledger's run has no trace of the nodes, but a raw client showed the same:
it sent an offset to a paused node, hung up, and aborted through another. The next transaction committed that offset in 3 of 3 tries, and with the fix in none of 3.

**Fix.** The coordinator's row keeps the serial of the epoch's latest abort, and each enrolment's answer carries it. If the group's shard has noted no later transaction,
it logs a barrier in place of its last accepted request. No connection passes that until its client has been seen to wait, by a retry or a probe.

Only the last option was built.

| Option | Verdict |
|---|---|
| Raise the epoch at an abort | An old EndTxn's answer cannot tell the client, which would be fenced |
| Log the barrier at the abort's marker | The late request can overtake the marker |
| Ask only how the last transaction ended | One with no offsets may have committed since the abort |
| Refuse once, for every library | It needs no close, but kafkajs gives its transaction up at the first error |
| The enrolment names the latest abort | **Chosen** |

**Cost.** The first offsets after each abort pay one entry, and then Java's retry after 100 ms or another library's probe of 200 ms. KIP-890's producers pay nothing.
The pipelines of `scripts/clients moves --transactions` abort before every fifth commit. These are their worst waits in seconds, over two transactions, on four busy cores.

| Pipelines | Steady, before (1 run) | After (2 runs) | Move and back, before | After |
|---|---|---|---|---|
| Java 2.8 | 0.3 | 0.6, 0.5 | 2.4 | 1.3, 2.0 |
| librdkafka | 0.3 | 0.7, 0.6 | 2.8 | 2.2, 2.6 |
| kafkajs | 1.2 | 2.1, 2.0 | 5.7 | 4.7, 5.7 |
| Sarama | 0.6 | 1.0, 1.3 | 4.3 | 4.2, 4.3 |

**kafkajs keeps its connection** when a request times out, so a probe proves nothing. But by its source it sends one AddOffsetsToTxn for each TxnOffsetCommit. The coordinator counts the first, and the group's shard
the second, without retries. After an abort, one too many gets `INVALID_TXN_STATE`. That is either the late one, or the transaction's own, whose failure makes the application abort: that is the cost.
The rule goes by kafkajs's request version, as other libraries may announce several requests at once.

An abort that waits for the announced request was weighed. kafkajs never sends that if its lookup of the coordinator fails, so such an abort would never end.

**What remains**, by reasoning alone.

- kafkajs's late offset passes if its application commits though `sendOffsets` has failed, or sends the same offsets twice in one transaction.
- A late Produce has [its own rule](aborted-write-joins-next-transaction.md).

**Tests.** `LateTransactionRequestTest`, from `anOffsetThatWasGivenUpBeforeAnAbortDoesNotJoinTheNext` on.

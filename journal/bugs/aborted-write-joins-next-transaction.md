# An aborted transaction's late write committed with the next one

**Found by** a model's reasoning about [the same bug in offsets](aborted-offset-joins-next-transaction.md). A raw client then showed it on real nodes, in 2 of 2 tries.

**How it showed.** It sent a batch to a paused node, hung up, aborted through another node, and began again. The node woke, and the batch committed with that transaction.
A forgotten producer's old copy could be stored again in the same way, with no abort.

**Cause.** Before KIP-890 a batch names only an epoch, and joins whichever transaction is open.

**Fix.** From level 10, a `Begin` names the epoch's latest abort. The partition then takes a batch only if its connection has been seen alive since that abort, and a forgotten producer's only if since the `Begin` (`LateBatches`).
For any other, the port probes the connection and sends the batch again (`DoubtedBatches`), so the client sees no error. If the probe fails, the answer is retriable.
So it is if the request reached the node before the transaction began (`Vouching`), which covers most requests whose client never hung up.

**Rejected.** Barring each partition's next batch until it is retried. That is proof even on an open connection, but a retry can hang Sarama and make kafkajs lose records, and it would follow every abort.

**Cost.** After an abort, an old client waits 0.2 s once on each connection, as a proxy's close can lag by that much. KIP-890's producers pay nothing. The pipelines of `scripts/clients moves --transactions`
abort before every fifth commit, and kafkajs fell behind. These are their worst waits in seconds, from one run each on four cores of a busy machine.

| Pipelines | Steady, before | After | Move, before | After |
|---|---|---|---|---|
| Java 2.8 | 0.3 | 0.8 | 1.1 | 2.2 |
| librdkafka | 0.4 | 0.6 | 1.8 | 1.8 |
| kafkajs | 0.8 | 4.1 | 2.6 | 5.4 |
| Sarama | 0.5 | 1.9 | 4.8 | 4.6 |

**kafkajs keeps its connection,** and still awaits the request, so neither a probe nor a retry proves anything. Stock kafkajs was tried with one write held back across an abort. Under one leader nothing joined, in 5 runs:
it enrols a partition only when it has no request at that leader, and after a timeout its next batch has the same sequence and fails. After a reassignment, the late batch committed in 4 runs of 8.

There the next transaction's batch has come first, through another node. So until a transaction has a batch, its partition notes the latest sequence that has come, and refuses an earlier one of kafkajs
from another node with `INVALID_TXN_STATE`. None of 8 runs then had the late record, and all committed. The cost is an abort if two sends of one transaction overtake each other so, just after an abort.

**What remains.** A library that has no such lock, or kafkajs if the network holds its next batch too. The late request is then byte for byte a new one.
[kafkajs's offsets](aborted-offset-joins-next-transaction.md) can be counted, as each is announced. Batches are not.
A node's own pause hides in the error of its measure if it is short: a raw client's batch was kept out after pauses of 1.2 and 3 s, and stored after one of 0.3 s.

**Tests.** `LateBatchStoriesTest`, where what remains is expected to fail, and in `TransactionFoldTest`, `afterAnAbortEveryBatchMustHaveBeenAwaitedSince`,
`aBatchThatOutlivesAnAbortIsRefusedOnceALaterOneHasComeByAnotherNode` and `aForgottenProducersOldCopyIsNotStoredAgain`.

**Built, run and taken back.** A port refused the first doubted batch of each transaction. The open story then passed, but a sound batch was retried after an abort, which failed `aSlowCommitDoesNotMakeANewBatchLookLate`.
It was not run with real clients.

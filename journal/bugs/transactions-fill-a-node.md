# Transactions had no limit on a node's memory

**Found by** a model that read the limits. It was a known issue, and no real node was run out of memory.

**Cause.** Each partition allowed 10,000 open transactions and 100,000 long aborts, and kept 256 ended transactions and 128 recent aborts for good. Nothing added those up over a node's replicas.

**Fix.** The tables get a 32nd of the heap (`TransactionBudget`). Past that a node tells all leaders an equal share. A partition whose open transactions and long aborts fill it opens no more.
From level 10 each marker also carries the share, and the fold forgets ended transactions and recent aborts down to it. Refusals alone would never have given those back. A move's heap gate counts the tables too.

**Cost.** On a crowded node, new transactions get a retriable error, and `read_committed` fetches search the records for aborts more often. A table that gets no further marker keeps its size.

**Tests.** `MarkerStoriesTest.aNodeHoldsItsOpenTransactionsToTheirPartOfTheHeap` and `TransactionFoldTest.aMarkerThatNamesAShareHasEndedTransactionsForgottenButNoAbortHidden`.

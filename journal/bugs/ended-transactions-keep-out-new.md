# Idle partitions' ended transactions kept new ones out

**Found by** a model tester (review of the changes to transactions), before the change was released.

**How it showed.** After many commits in two topics, a partition of a third took only 37 open transactions, for good.

**Cause.** The node's new budget counted the lists of ended transactions, which shrink only at a partition's next marker.

**Fix.** New transactions are refused only once what cannot be forgotten fills the budget by itself.

**Cost.** The tables can take a few times the budget, as idle ones keep the share that they had.

**Test.** `MarkerStoriesTest.endedTransactionsOfIdlePartitionsTakeNoRoomFromOpenOnes`.

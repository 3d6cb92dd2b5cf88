# A partition that was added again shared its identity with a lost one

**Found by** the model tester of the operator's tools. A topic had grown while the survivor was down. After `recover` it was
grown again, and the new partitions used the lost offsets. A lost disk that turned up served its old records under them.

**Cause.** A recovered catalog leaps its topic numbers, but a partition is a topic's number and an index. The new one
began at leg 1, term 1 and index 0, so the old disk's log matched it.

**Fix.** Each leap of the catalog, by `recover` or `abandon`, notes which topics are older. A partition that is added to
one gets a first leg above 1,000, and `RecoveredState.first` derives a leapt index, epoch and gap from that.

**Cost.** Such partitions start at a multiple of 10^12. Earlier builds would derive another state, so such a topic does
not grow while builds are mixed. Below feature level 4 there are no gaps, so it does not grow there either
(`AbandonStoriesTest.belowLevel4ATopicDoesNotGrowOnceTheCatalogMayHaveForgottenItsPartitions`).

**Test.** `RecoveryStoriesTest.aPartitionThatIsAddedAgainPassesTheOneThatTheCatalogHasForgotten`.

# A look-up by time could search again for ever

**Found by** a model's reading of the code. It has been shown only in a unit test.

**How it showed.** A search reads a small batch, has no room for the large one behind it, and then rightly finds
nothing, as when the chunk's latest timestamp has been deleted. It was repeated without end, and never answered.

**Cause.** `ReadMemory.refusedCost` was set by any batch that did not fit. An empty result with that set means "search
again with this much", and with that much the large batch again did not fit behind the small one.

**Fix.** Only a read's first batch sets it. So each repeat has more room than the last.

**Test.** `HistoryPeersTest.aSearchThatFindsNothingIsAnsweredThoughItsLastReadRanOutOfRoom`.

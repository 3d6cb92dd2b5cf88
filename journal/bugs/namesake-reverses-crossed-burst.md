# A namesake undid the order of a burst that had crossed a close

**Found by** a model tester of the order of plain batches.

**How it showed.** With a second, busy Java producer of the same client id, the burst was stored in reverse in 5 runs of 5.

**Cause.** [The leader's hold](burst-crosses-close.md) took the namesake's batches, and the port held the retries until those were answered. The hold
ran out, and the leader forgot the order.

**Fix.** A hold that ends with no retry keeps the order, and from then on takes only the batches that it expects. The tester's burst was then in order
(one run).

**Cost.** Both producers still wait 1.5 s once. A batch that had never left can then overtake the retries.

**Test.** `CrossedBatchStoriesTest.aNamesakeThatComesFirstDoesNotMakeTheLeaderForgetTheOrder`.

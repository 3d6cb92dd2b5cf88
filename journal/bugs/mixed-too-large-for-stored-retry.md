# Under a leader of an earlier release, a stored retry was called too large

**Found by** a model tester, who had the fixes for producers to break.

**How it showed.** A leader of the last release stored a batch of 6 MB. Its retry came to an upgraded node with a smaller heap, and got
`MESSAGE_TOO_LARGE`, on which Java stores the records again.

**Cause.** The node asks the leader whether it has the batch. An earlier release refuses the question, with the status that means no.

**Fix.** If the leader runs an earlier release, the producer is sent to it, and it judges by its own limits.

**What is left.** While that leader is not ready for clients, the refusal still counts as a no.

**Test.** `ProduceTest.aLeaderThatCannotSayWhetherItHasABatchGetsItsProducer`.

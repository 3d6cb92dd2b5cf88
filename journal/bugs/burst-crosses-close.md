# A burst that crossed a close was stored in reverse

**Found by** a model that read the code.

**How it showed.** A Java producer without idempotence was idle while its leader was drained. It sent eight records just as that node closed it, and a proxy held the close for 300 ms.
Java 2.8 and 4.4 both had the first five stored in reverse.

**Cause.** Java puts each batch that a close has failed back at the head of its queue. A busy producer is throttled before its close, but an idle one gets no answer that could do that.

**Fix.** The node reads the batches that have crossed its close, stores none, and tells their leader their checksums. The leader holds that client id's next batches until all of those have come again,
and appends them in their first order (`CrossedBatches`). Both releases of Java then kept their order, in one run.

**Rejected.** Storing them at once, and dropping the retries: a missed match would then double them. Waiting for the producer's own refresh, which would hold each drain for 5 minutes.

**Cost.** If a batch never comes again, that partition's other batches under its client id wait once, for 1.5 s.

**What remains.** Only the leader's memory has the order, so the partition must not change leader before the retries, nor be led by an earlier release. A node that hangs up, as in a long cut, reads nothing more.

**Tests.** `CrossedBatchStoriesTest` and `DistantProducersTest.theLeaderIsToldTheOrderOfABurstThatCrossesThatClose`. The change of leader has `CrossedBatchStoriesTest.andSoByTheNextLeader`, expected to fail.

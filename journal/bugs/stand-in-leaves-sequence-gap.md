# After `recover`, a producer's next batch got error 45

**Found by** the model tester of the recovery fixes, on real processes. Only a store survived, and 146 producers retried different mixes of plain
and scheduled batches. Three could not go on. Each had retried a scheduled batch that had fallen due meanwhile, and then a partly scheduled one.
Nothing was lost or stored twice.

**Cause.** The first retry gets an offset, so the producer has written since the loss, and may skip no sequence. The second is stored
[under a stand-in](retry-doubles-rest-of-scheduled-batch.md), which leaves just such a gap.

**Fix.** What was missing goes under a second stand-in, named after the producer and the batch's first sequence, whose next sequence is the batch's
size. So any leader can walk from the producer's last batch over those that were completed, and lets it skip just these (`SplitBatches`).
No fold or format changes.

**What failed,** on paper: letting the producer skip anything again. A later batch could then overtake one that is on its way. To advance both
producers in one entry would change the fold.

**Cost.** One more place among the producers for each such retry.

**Tests.** `RecoveryStoriesTest.itsProducerGoesOnThoughAnEarlierBatchHasFallenDueMeanwhile` and `butItSkipsNoMoreThanTheBatchesThatItHasRetried`.

# After `recover`, a producer's next batch got error 45

**Open.** Nothing is lost or stored twice.

**Found by** the model tester of the recovery fixes, on real processes. Only a store survived, and 146 producers retried different mixes of plain
and scheduled batches. Three could not go on. Each had retried a scheduled batch that had fallen due meanwhile, and then a partly scheduled one.

**Cause.** The first retry gets an offset, so the producer has written since the loss, and may skip no sequence. The second is stored
[under a stand-in](bug-retry-doubles-rest-of-scheduled-batch.md), which leaves just such a gap.

**What failed,** on paper: letting the producer skip again. A later batch could then overtake one that is on its way. To advance both producers
in one entry would change the fold.

**Test.** `RecoveryStoriesTest.itsProducerGoesOnThoughAnEarlierBatchHasFallenDueMeanwhile` is expected to fail.

# A forgotten producer's retry was stored twice

**Found by** the model tester of the core.

**How it showed.** After an idle hour on crowded nodes, a retry got code 59 and was stored again in a new epoch. That took
a first copy that had expired or been trimmed, or a producer's clock an hour ahead and 17 MiB of other records.

**Cause.** "No retained batch matches" was taken for "never stored". And a batch that looked new by its own timestamps
was let through whenever the search gave up or never ran.

**Fix.** A miss is proof only if nothing was ever removed, or nothing since half an hour before the batch's time, which the
leader now says (`retained_since_ms`). Otherwise the answer is -1. A batch that looks new is searched for through
256 MiB, and on a node that cannot search it gets a retriable error.

**What is left.** A batch that looks new, as its producer's clock is over half an hour ahead, passes for new if its first
copy is gone, scheduled, or further away than that. Nothing tells it from the new batch that every woken producer sends,
and refusing those would fail an ordinary send after each idle hour.

**Cost.** A forgotten producer's new batch with old timestamps fails if the partition has since removed records of that age.

**Tests.** `ProduceTest.startsNoNewEpochForAForgottenProducersBatchThatMayHaveBeenRemoved` and
`searchesFarForAForgottenProducersBatchThatOnlySeemsNew`. What is left has `norForOneThatSeemsNewAsItsProducersClockIsAhead`,
expected to fail.

# A scheduled batch whose time was past got an offset

**Found by** a model's comparison of the documents with those of the last release.

**How it showed.** That release acknowledges every batch that holds a scheduled record with -1. Now one whose times were all past got its real offset.

**Cause.** [Such a batch is stored in place](past-header-reorders.md), and the port passed its offset on. So the answer depended on the leader's
clock and on what else was pending.

**Fix.** The port says -1 for any batch that came with a scheduled record. Where the records are stored has not changed.

**Test.** `ScheduledTest.acknowledgesEvenThatOneWithNoOffset`.

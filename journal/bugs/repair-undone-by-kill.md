# A repair was kept only in memory

**Found by** the model tester whose part was the open leads. One bit was flipped and repaired on each of three disks in
turn. After a kill of all three the damage was back on each, and 60 acknowledged records were lost.

**Cause.** Copied batches go to the store's buffer and to no journal. Only an unreleased leg flushed them, so on a quiet
cluster a repair could stay in memory for good.

**Fix.** Every copy ends with a flush, also one that leaves holes. The chunks that it has gone into are then checked
against their digests, unless a release is about to do that.

**The same rule, for the scrubber.** It began at the first partition after each restart, and at 8 MB/s needed 35 hours
for a TB, so the end of a store might never be read. It now saves its place every 5 s, goes faster on a large store, and
no longer skips a partition because a copy is under way there.

**Cost.** One sync for each repair, and one more read of what a repair or a standby copies. A store of over 345 GB is
scrubbed at 16 MB/s or more.

**Tests.** `DamageStoriesTest.aRepairOutlastsAPowerCut` and `theScrubberGetsRoundAStoreThatTakesLongerThanAnyRun`.

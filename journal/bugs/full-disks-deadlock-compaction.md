# Compaction could not free disks that were all full

**Found by** a model tester (the core, with features mixed). No release had it.

**How it showed.** A table with 100 MB of live rows ahead of 360 MB of garbage filled three disks. Every pass then ended for want of room on one of
them, and all topics refused writes.

**Cause.** That member had missed the last records when its disk filled. [A store with holes frees nothing](recover-discards-other-passes.md), unless
its leader has room. So it copied each offer, and kept the inputs.

**Fix.** On a low disk, a member also frees what is unlisted while a pass is under way and it has all the cleaned chunks. The leader of a pass has
read all of its uncleaned inputs, so that member's holes there can be filled.

**Test.** `compactionFreesFullDisksOfWhichOneHasMissedRecords`.

**Rejected.** Freeing whenever the store has the first uncleaned record: a member that has missed all of those would still block the pass.

# The journal passed its planned size on a small disk

**Found by** the fault suite's `flood`: on a 500 MB disk the journal reached 46 MB, where 40 MB are allowed.
[The entry on full disks](../full-disks.md) ends with that run.

**Cause.** A checkpoint copies the uncommitted entries, and the journal's limit was a multiple of the last checkpoint,
so a burst in flight counted as state.

**Fix.** `Checkpointer` already counted those entries apart, and no run had been recorded since. Nothing was changed now.

**Test.** `scripts/faults flood`, which fails at 40 MB, passed two runs of two on three cores. It samples the journal's
size every 50 records, so a brief peak could pass unseen. A faster machine was not tried.

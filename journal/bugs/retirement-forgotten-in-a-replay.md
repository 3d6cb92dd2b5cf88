# A target that lost power after `retire` trusted the source's snapshots

**Found by** simulator seed 321481, in which a write stayed unanswered. A retired source had started on old snapshots, the target had lost power, and one of its disks was emptied.

**Cause.** A node drops a retired cluster's timeline from its [lineage](../two-pasts.md), since the catalog speaks against that cluster from then on. It saved that lineage at once.
But a commit index reaches the journal only with the next entry, and the retirement was the catalog's last. So the target's replay had neither the timeline nor the retirement,
and it trusted the source until the catalog had a leader again. The blank node took a route of the source's past, whose version equalled that of the true one. It kept that route, and its partition never got a quorum.

The source is noticed anyway if its own catalog has elected a leader, which is why only one seed met this.

**Fix.** A node journals the catalog's commit index before a lineage that rests on it (`OwnLineage`).

**A wrong guess.** That the blank node had taken the source's old catalog first, and so no longer counted as blank. A node gets the catalog only after its own cluster's control.

**Test.** `RevivalStoriesTest.aNodeThatStartsAloneStillKnowsThatTheyAreRetired`.

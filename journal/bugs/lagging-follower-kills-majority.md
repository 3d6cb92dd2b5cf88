# A follower that kept stalling killed both healthy nodes

**Found by** the model tester who followed a review's leads.

**How it showed.** With heaps of 256 MiB, and one node paused for half of every second, the two others ran out of heap.

**Cause.** A node kept up to 256 MiB of committed entries for lagging members, whatever its heap. By reading, each
partition could also queue 4 MiB on the laggard's link, with no bound for the link.

**Fix.** The kept entries get a sixth of the heap. Partitions stop queueing entries on a link whose window is full, and
then take turns (`LinkTurns`).

**Cost.** On heaps under 1.5 GiB a lagging member is sent a snapshot sooner, and then copies what it has missed.

**Test.** `BudgetStoriesTest.entriesAreKeptForALaggingMemberOnlyAsFarAsTheHeapAllows`. The link's bound has no test of its
own; it shares its turns with [that of snapshots](new-disk-kills-its-teachers.md).

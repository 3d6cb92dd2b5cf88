# One full disk stopped a table's compaction on all members

**Found by** a model tester (the core, with features mixed).

**How it showed.** One disk of three was full, and a table grew by over half its reserve. Every pass then failed, and the other two disks filled with
its garbage. `status` named the pause.

**Cause.** A swap needed every member to hold its outputs, though a full member is excused from new records.

**Fix.** After three failed passes, a swap goes without a member whose full disk has no room for it, if the others are a majority and
`min.insync.replicas` (`Pass.excuse`). That member says that it keeps the inputs, and does so while it is full, through restarts too (`Sweeper.isLeftBehind`).
So the swap costs no record a copy. It needs level 10, at which [a recovery can use those inputs](recover-discards-other-passes.md), and an earlier release is never left out.

**Cost.** Compaction then frees nothing on that disk, nor on a full one that was restored from before a pass. It must be given room.

**Rejected,** on paper. Letting that member free its inputs at once would leave two copies of records that had three.

**What is left.** If the partition also has former members, the fold allows no pass, and the release waits for the full member. A release without it would delete a whole
copy. That was not built.

**Wrong guesses.** The first fix waited for 30 s, and only while the others had room. It passed the stories, but in the tester's script their disks filled sooner.
The test that was expected to fail did so at its first write, whose batch was too large for that disk. It has smaller batches now.

**Tests.** `CompactionSafetyStoriesTest.oneFullDiskDoesNotStopCompactionOnTheOthers` and the two after it. `SwapsAreSafe` excuses only a minority that has declined that very offer.

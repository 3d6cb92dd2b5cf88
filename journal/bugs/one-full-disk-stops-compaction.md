# One full disk stops a table's compaction on all members

**Found by** a model tester (the core, with features mixed).

**How it showed.** One disk of three was full, and a table grew by over half its reserve. Every pass then failed, and the other two disks filled with
its garbage. `status` named the pause.

**Cause.** A swap needs every member to hold its outputs, though a full member is excused from new records.

**Fix.** None yet. The leader could take a full follower's failure for a report, and choose another checker. That member would then have holes in
place of old records, which changes promise 8 and the invariant `SwapsAreSafe`.

**Test.** `CompactionSafetyStoriesTest.oneFullDiskDoesNotStopCompactionOnTheOthers` is expected to fail.

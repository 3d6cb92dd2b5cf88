# A cluster that was once restored could not go back a release all at once

**Found by** the model developer who fixed the detection of restores, on real processes. No release had it. All three nodes had been restored
and repaired. They were stopped and started with the last release, and no partition had a quorum.

**Cause.** A restored disk's new id was in a file that only this build read. Legs named that id, and the last release gave the first.

**Fix.** `Restore` changes the id in `identity`, which every release reads. The journal's headers are sealed with the id, so it is first
copied, frame by frame. The store has no owner for a moment, so that a crash leaves the folder whole under either id.

**Cost.** The first start after a restore writes the journal once more, and needs that room. On a real disk without it, each start failed and kept the
mark, and the first with room went on whole.

**Test.** `RestoreTest.aRestoredFolderKeepsItsRecordsUnderANewIdWhereverItsStartIsCutShort`.

# A file backup that was slower than the journal restored nothing

**Found by** a model tester (review of the changes to recovery).

**How it showed.** Three nodes took 40 MB/s while their journals were copied at 20 MB/s. After the restore, `recover` found no catalog, in 3 of 3 runs.

**Cause.** `JournalFolder` renames, zeroes or deletes files that the copy has already listed. So a copy could have no checkpoint at all.

**Fix.** Before the journal discards anything, its checkpoint is copied to a file in the store's folder (`CheckpointFile`). That file always has its name and
never changes in place. A restore fills the gaps among the journal's frames from it. So any copy has a whole checkpoint, and one that takes the store last has all that came before its start.

**Rejected,** on paper. Pinning the journal while a marker exists needs a step that a plain copy does not take. Fixed names for the journal's files still let the writer overtake the reader.

**Cost.** Each checkpoint is read back and written once more, with two syncs, in the background. The disk holds up to two more copies of it. It was not timed.

**Tests.** `LiveBackupTest.soHasOneWhoseFilesAreReusedBeforeTheCopyComesToThem` and `aCopyThatGotNoneOfTheJournalsFilesHasTheLastCheckpoint`.

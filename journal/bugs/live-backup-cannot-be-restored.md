# File backups of running nodes restored nothing

**Found by** a model tester of backups. It copied three running nodes with `tar`, and restored them by the manual. Each logged `DATA LOST ON THIS DISK`
and started blank, and `recover` found no catalog.

**Cause.** A restore read the journal by the rules of a crash. But a copy's files are of different moments: the end mark or the manifest may be ahead of
the logs, a log may be missing, and one log may have a hole where the writer overtook the reader. Each of those counted as damage, which costs the whole journal.

**Fix.** A restored folder is known to lack writes, so nothing in it is an error. `SurvivingFrames` gives every whole frame of every log, whatever the manifest names.
`JournalCopy` keeps each partition's records from a checkpoint up to the next missing frame. That includes records which the original had discarded, as the store may
have been copied before it had their batches. It leaves out those from before a discarded tombstone or recovery, which must not be replayed.

Reading found the same mistake in `segments`: the list of full segments can be newer than a segment's copy, which then hid the journal's copy of its end. A restore deletes that list.

**Rejected.** Keeping only the journal's sound prefix. If the manifest is read after a checkpoint, that prefix is empty.

**Cost.** The first start on a backup reads the journal twice, replays up to all of its files, and opens every segment.

**Tests.** `LiveBackupTest`, whose four cases all failed before, and `BackupIT`.

## Under load

A model then copied loaded nodes with one `tar` through `bzip2`, which took over a minute. Both stores lost data, which `recover` listed.

- On `packs`, merges had removed the listed files before `tar` came to them, and a table of 3,000 keys was gone. No restore can mend that. The manual
  now has the store hard-linked first, which takes a moment.
- On `segments`, 151 of 200 scheduled messages that came due meanwhile were gone. Files had vanished there too, but reading showed a cause that needs none: a lane's file
  was freed while the delivery was only in memory and in the journal, which had been copied earlier. The store now writes the partition's records first
  (`LiveBackupTest.aStoreHasEitherAScheduledMessageOrItsDelivery`). That costs up to one small write a second while messages are delivered from files, which was not timed.

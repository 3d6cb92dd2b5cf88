# A full `packs` disk stopped freeing room just before writes could resume

**Found by** a rerun of the storage tester's script for [an earlier bug](packs-delete-frees-nothing.md).

**How it showed.** A topic of 20 MB was deleted from full disks of 500 MB. Half of it came back, which left the disks at the
112.5 MB at which writes resume, and 45 s later writes were still refused. The script passed most such runs, as it asked only
that 8 MB be freed.

**Cause.** The node counts records that wait in memory as used room. `MergePolicy` asked the file system alone, so it stopped
rewriting while the node still called the disk full. With no new records, nothing wrote those that waited, and nothing changed.

**Fix.** `MergePolicy` goes on until there is also room for the most that can rest in memory (`StorageSettings.restingBytes`).

**Cost.** Packs are rewritten for a few records from up to a sixteenth of the reserve sooner, and at most 128 MiB.

**Test.** `MergePolicyTest.aFullDiskIsTidiedUntilItAlsoHasRoomForWhatWaitsInMemory`. With a script that demands a write, writes had
stayed refused in six runs of six. Now they resume within 3 s in six of six.

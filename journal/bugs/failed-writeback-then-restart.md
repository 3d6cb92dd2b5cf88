# A restart trusted pages that had never reached the disk

**Found by** the model tester whose part was storage. Three thin volumes ran out under `segments` nodes. They were
enlarged and the nodes started again. After a later reboot 14 acknowledged records were gone from all three.

**Cause.** Linux marks pages clean when it fails to write them, and says so once. The next start read the segment's
unsynced tail through the page cache and took it as held, so the replay skipped those batches. The next fsync had
nothing to write, and the checkpoint let go of the journal's copy.

**Fix.** A start reads that tail with direct I/O, and cuts off what the device does not have. The replay then writes it
again. Each write-back is also waited for while its file is open, on ext4, XFS and Btrfs, since Linux forgets an error
along with an unused inode. That second part comes from reading, and no test shows it.

**Wrong guess.** We expected a direct read to give zeros or old bytes. On the real ext4 it failed with EIO, at every
start, so the first fix left all three nodes halted. Such a segment is now copied from the page cache to a new file,
which is synced and takes its name. Cutting the tail off at an unreadable block would have been shorter, but a short
segment is all tail, durable or not.

**Cost.** One read of the device at a start for each segment that has a tail, and one wait for the device at the end of
each write of the store.

**Test.** `StoreTest.whatAFailedSyncLeftInThePageCacheIsNotTakenForStored`. The memory disk's failed sync now loses its
writes as Linux does, in the simulator too. Before, it kept them for the next sync, which is why no seed found this.

## Later: without direct I/O

A model's reading found that `openDirect` falls back to cached reads, so such a file system still needed a remount. A start there now writes each segment's
tail again, and the last frame of each journal file, so that the next sync covers them (`Disk.rewriteUnlessDirect`). Copying whole segments, as after EIO,
would have cost that much at every start. Only the memory disk has shown it: `StoreTest.norOnAFileSystemWithoutDirectIo` and
`JournalTest.aFrameThatAFailedSyncLeftInThePageCacheIsWrittenAgain`.

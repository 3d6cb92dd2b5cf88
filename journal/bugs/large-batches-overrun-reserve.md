# Large batches ran through a small disk's reserve

**Found by** the model tester of storage.

**How it showed.** 24 producers of 16 MB batches filled disks of 500 MB. Two of three nodes halted with ENOSPC, and could
not start again.

**Cause.** Uncommitted writes were bounded at 64 MiB for each partition, whatever the heap or the disk. Each is written
to the journal, again by each checkpoint, and to the store, before the disk is next measured.

**Fix.** `WriteBudget` bounds them for the node: by a sixteenth of its heap, and by a sixteenth of what is free on the
fullest member's disk, which each node tells its peers (`write_share`). A write that does not fit waits, in order, where
it used to be refused past 64 MiB. A single batch that is over the disk's share gets KAFKA_STORAGE_ERROR.

Counting uncommitted bytes in the leader's own free space, as suggested, would not do. The followers' disks fill too, and
one batch from each of three leaders is already more than this reserve.

**Cost.** A batch of 16 MB needs 256 MB free on each replica. Disks of 5 GB and more never have so little while they take
writes.

**Tests.** `BudgetStoriesTest.aBatchIsRefusedWhileSeveralLikeItWouldRunThroughAMembersReserve` and
`writesToManyPartitionsWaitForRoomAndKeepTheirOrder`.

# A bad journal stopped writes on a disk that had room

**Found by** the model tester whose part was the changes to disks. One bit flipped in the journal of a `packs` node
whose disk was 55 to 68% full. While the node took its records back, the disk became full again and again, and its
partitions answered KAFKA_STORAGE_ERROR: at 68%, most writes for 20 s.

**Cause.** [Setting the store aside](old-records-in-new-topic.md) brought it. Records were taken back at full speed
until the disk was low, and then by the clock down to half of the reserve. A pack holds many partitions, and was
rewritten only once half of it had gone or the disk was low. From there, the merge itself took the reserve.

**Fix.** Under twice the reserve, a store that is set aside rewrites its emptiest packs at full speed, and the next
chunk waits for that. It waits at most 30 s, since retention can keep such a store busy for good.
There the new journal also deletes its first, small files. Reused, they grew while full ones waited for their turn, which took 19 kB more in the simulator.
It keeps one that is the only file for reuse. Without that, a full member's release never came in one story, which was not traced further.

**Cost.** Under twice the reserve, a chunk takes about 2 s. 330 MB in 10 partitions came back in 45 s, and small
chunks came four times as slowly as before.

**Open.** Where less than twice the reserve was free to begin with, the new journal and one merge can still make the
disk full for a moment. With one and a half times the reserve free, 6 writes of 471 were refused, against 58 of 481.
In the simulator the new journal takes 119 of the 150 kB beside the reserve, and a merge 66 more. Deleting the damaged journal would
free 154, but until every partition has caught up it may hold the last copy of an entry, so it stays.

**Tests.** `FullDiskStoriesTest.takingPacksBackAfterABadJournalDoesNotFillADiskThatHadRoom`, and for what is open
`takingPacksBackDoesNotFillADiskWithUnderTwiceItsReserveFree`, which is expected to fail.

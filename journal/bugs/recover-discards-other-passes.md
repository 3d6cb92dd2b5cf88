# `recover` gave up compacted records that its disks held

**Found by** model testers of backups and of lost disks, on real processes, in three forms:

| Script | What was lost |
|---|---|
| `backup-across-compaction-loses-table` | 1,000 of 1,000 keys, as a pass fell between the copies of journal and store |
| `recover-discards-uncleaned-copy` | A table that the best copy held intact, for another store's cleaned chunk with one flipped bit |
| `one-bit-costs-cleaned-chunk` | A whole chunk for one block. Two holes in a chunk were a known issue |

**Cause.** "No disk holds it" meant that no replica's current store had those very addresses. The same offsets from before or after a pass did not count, nor did
part of a chunk in a store that was set aside. `Sweeper` then freed the readable copy. The survey also read only one other store, and only if that had no log.

**Fix.**

- The survey takes the latest manifest of any store, and the records beyond the log from all of them (`Surveys`, `HolderStores`).
- `Sweeper` and `Leftovers` free nothing of a compacted partition while the store lacks listed records, unless a low disk needs the room to copy them.
- Each write-off, by `abandon` too, goes through the leader (`ChunkRescue`). It first takes what any store can read of the holes, which replaces `PartlyHeldChunks`.
  It then rebuilds the chunk in a fresh slot from other passes' files (`ChunkRebuild`). Uncleaned batches count only if their commit can be shown.
  What is still missing is listed by the next round, and then given up.

**Rejected,** on paper. Choosing between log and manifest loses whatever only the other has. Mending before the recovered leg starts would read every table in every recovery,
and would miss a partition that has a quorum, as when a source is restored in mid-move. Filling a hole in its old slot breaks the rule that a slot is written once.

**Cost.** Rebuilding needs feature level 10, which the command raises if it must. A leader of the last release makes no search, so the command waits until it runs this build. A node of that release that runs the command gets manifests uncut.
A replica that lacks records keeps replaced chunks for longer. Records from before a pass can bring back a key whose tombstone has gone, as other lost deletions are undone.
Damage that no read has met is not in the preview: it is listed when it is found.

**Tests.** `BackupStoriesTest` and `BackupIT`.

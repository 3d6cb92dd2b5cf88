# History is written once, and checked once

**Problem.** The target's disk limits a large move. A `packs` target wrote 2.2 bytes for a copied one, as history shared packs with live records and was merged with them.
It then read each partition back after its whole copy, and its leader read it twice more for the followers. At 2 GB a partition, none of that is in the page cache any more.
So a copied byte cost the disk about 5, and 80 TB would have taken 14 to 24 hours, by calculation.

## Where history goes

| Option | Verdict |
|---|---|
| Packs of history alone, never merged | No new format. But each has a dozen partitions at different ages, so it dies in parts and is rewritten after all |
| A pack for each partition in each write | It dies whole. But each checkpoint closes it, so 2.7 TB would be 270,000 files or more, and a start reads every directory |
| **A compressed segment for each partition** | Chosen. It grows across flushes to 64 MiB, expires whole, and a start takes full ones from a list. The code and its crash tests were there |

Earlier builds would overlook the segments, so they wait for level 13. Until then history is merged as before. So is a partition's first stretch if that is under 256 KiB.

- **A segment hides a pack at a start**, as it hides a tail file. So offsets that any segment's file has never go to a pack, even live ones.
- **Removed records are bounded as in packs.** What is left of a mostly empty segment moves to a new segment, and not to a pack, which an older segment's bad block could hide.
  The old one goes only after a sync. `CopiedHistoryTest` loses records in a crash without it.
- **Blocks are made with no lock held** (`BlockStage`), so several writers still compress at once. A stretch is never divided among them, or each write would leave short segments.

| Bytes written for a byte that does not compress | In packs | In segments |
|---|--:|--:|
| `scripts/measure copy`, as Linux counts | | 1.00, 1.00 |
| `AgeingTest`, in the copy | | under 1.1 |
| Each live byte in the day after it, with what expiry rewrites | 2.19 | 2.04 |
| The files' worst size for a retained byte in that day | 1.12 | 1.09 |

## What is checked, and when

A check still reads the files after a sync, and compares the digest of the log. Two things changed.

| Change | Reads from the disk that it saves, for a byte on the target |
|---|---|
| Chunks are flushed and checked four at a time as they fill (`TrailingChecks`). A check in a copy that comes first counts for the release | 1, or 2 with `--copy-first` |
| The leader names each chunk that it has checked, and its followers copy that at once | 2/3. It does not apply to `--copy-first` |

**Every member checks before a release,** also one that stays. Excusing it when a new member replaces each that leaves saved 2 reads for a byte, and good copies never got fewer.
It was taken back, as a [bad copy then outlived the release](bugs/release-passes-over-a-member-that-stays.md).

| Other ways to spare a member that stays | Why not |
|---|---|
| It checks only what it has copied | After two seals in a row, all three could take themselves for members that stay |
| The leader counts checked reports, and asks for more | A new message and a level |
| A scrub's checks count | No gain for a week after each restart, and 24 MB of heap |

**Damage that comes after a chunk's check** is left to the scrub, as it always was. But the time from the check to the release now includes the rest of the copy.

**The page cache must last** for about a minute of the node's writes, as twelve partitions fill their four chunks side by side. That is 8 GB at 140 MB/s. With less, those reads come from the disk as before.

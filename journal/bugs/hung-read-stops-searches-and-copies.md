# A hung read stopped searches by time, copies and scheduled messages

**Found by** a model tester of the core under faults.

**How it showed.** With `pread` hung on a leader, kcat's ListOffsets by time failed after 50 s. With it hung on one source node of a move, the target's consumers waited 60 s,
its copies and scheduled messages stood still, and `status` listed no problem.

**Cause.** [Only Fetch](hung-read-keeps-its-fetch.md) ever stopped waiting for the store. Every other reader, and every peer, waited as long as the disk did.

**Fix.** Once a read has hung for 4 s (`ReadTimer`), the store answers with nothing each read that another holder could serve (`AwaitedReads`). Its reader, here or on a peer, then asks the next holder.
`status` names the node, and suggests no write-off meanwhile. A node that stands aside for a stalled disk says so, where it called the others down.

A timeout at the asker was suggested. It would double the copies on a full link, and leave the node's own readers waiting.

**Cost.** On a disk that is merely slow, the first read of over 4 s is lost, and later ones get [2 minutes](slow-disk-never-served.md). One that is slower still serves nothing.
A node's own checks and compaction still wait for its disk, and its peers wait for a node of an earlier release.

**Test.** `HungReadStoriesTest`.

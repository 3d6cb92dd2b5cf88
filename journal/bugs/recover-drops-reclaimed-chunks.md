# `recover` dropped a table's unchanged chunks, though two disks had them

**Found by** a model tester's record of keyed writes and reads on real nodes. No release had it.

**How it showed.** Two of three nodes lost their journals, and the third came back on an older copy. After `recover`, keys that had been
written once were gone, and deleted keys were back. The command listed only later offsets as at risk, and `verify` called every partition intact. It happened in two runs of two.

**Cause.** A node with no journal can learn the older log before the recovery. Its `Reclaimer` then moves each chunk which that log lists out of the store that is set aside.
The recovery surveyed what was left there, and put it in the place of all the log's chunks. So a cleaned chunk that no pass had changed since the copy was lost, or a dead slot took its place.
The stories had missed it, as their tables were one small chunk, which every pass rewrites.

**Wrong guesses.** That `packs` loses a live slot at a start, and that slots fall out of order across a recovery. A listing of the stopped nodes' stores showed every slot, in order.

**Fix.** `DataContent.skipTo` keeps the log's cleaned chunks that no later slot overlaps. Surveying the node's present store too passed the same story, but would not have kept
chunks that only the older copy has.

**What remains.** A listed chunk whose records have all been replaced since is kept too, if no later slot spans it. So is the end of a dead slot.
Their old values then return, and with them a deleted key whose tombstone has gone.
Nor does a recovery note the sequences of cleaned batches beyond the log. In the rerun, a late retry of one was stored again, and its producer's next batch was refused as out of sequence.

**Test.** `CompactionRecoveryStoriesTest.chunksThatAnOldLogHasTakenBackFromAStoreAreKept`.

# Steady expiry stopped compaction

**Found by** a model tester (compaction with retention).

**How it showed.** Under `compact,delete` and 8 MiB/s, a deleted value was still served after 60 s, with a maximum lag of 5 s.

**Cause.** A `Trim` of a pass's inputs ends it, and every pass begins with the oldest chunk.

**Fix.** They take turns. A pass starts after the `Trim` that is under way, and until it ends, retention removes only what the pass has swapped. Then
retention goes first again. A disk that needs the room ends the hold.

**Cost.** Expired records stay for as long as the pass takes to reach them.

**Test.** `CompactionStoriesTest.steadyExpiryAndCompactionBothMakeProgress`.

`DeleteRecords` [did the same](deletions-starve-compaction.md).

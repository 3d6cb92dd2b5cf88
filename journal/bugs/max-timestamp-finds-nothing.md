# The look-up of the highest timestamp called a compacted partition empty

**Found by** a model tester (compaction).

**How it showed.** 4 of 130,330 look-ups gave offset -1.

**Cause.** The search took the highest timestamp from the chunks, and a swap removed its record while the files were read.

**Fix.** `Reader.search` repeats a search that found nothing if the cleaned chunks changed meanwhile.

**Test.** `CompactionStoriesTest.theHighestTimestampIsFoundWhileCompactionRemovesItsRecord`. Its first forms passed without the fix, as the store
answered from memory in one turn.

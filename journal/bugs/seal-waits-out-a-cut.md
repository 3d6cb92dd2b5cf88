# A partition that is sealed as the clusters are cut apart waits out the cut

**Found by** the model that listed the known bugs, in the manual's guarantees. **Still open.**

**Why it cannot be fixed.** Some message gives the target the right to write, and the source must have stopped before it is sent. If the cut falls just then, the source cannot tell whether it arrived. Were the source to resume, both would write in the case where it did. Were the target to begin without it, both would write in the case where it was never sent. More rounds only move that last message.

A lease does not help either. If the target's right lapsed without the source's word, the source could resume only by giving up what the target had acknowledged meanwhile. If the target needed the source for each write, the same question would arise when that need ends. A witness in a third place would decide, but a realm has none, and the cut may take that too.

**What is bounded.** Only partitions between their seal's commit and its arrival are caught, which is one hop. Any one working link between their old and new members carries the seal, and `move status` names the cause.

**Test.** `StalledPartitionStoriesTest.aPartitionThatIsSealedAsTheClustersAreCutApartGoesOn`, expected to fail.

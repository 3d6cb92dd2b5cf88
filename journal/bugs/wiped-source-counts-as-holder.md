# Emptied source nodes counted as holders of a history

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** In mid-move the source's disks were replaced in turn, each after `safe-to-stop`. 2,550 of 4,000
records were lost.

**Cause.** `Route.former` has only ids, and any former member that was up counted as a holder.

**Fix.** Holders are counted by the offsets that they say they store, in [the census](last-copy-called-safe.md).
A node that sees a former member come back on another disk also counts its partitions as degraded, and copies them at
full speed (`EmptiedHolders`). A restart forgot that, so [the holder's own report](pause-stops-repair-after-restart.md) now decides.

**Cost.** As there.

**Test.** `SafetyStoriesTest.aSourceNodeOnAnEmptyDiskIsNoHolder`.

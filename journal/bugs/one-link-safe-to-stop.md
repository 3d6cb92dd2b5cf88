# With one link down, the node between its ends was called safe to stop

**Found by.** A model tester, whose part was "promise record", on real processes.

**How it showed.** With 1002 and 1003 cut from each other, 1001 was safe to stop. After it had stopped, no partition
took a write.

**Cause.** Members were judged by the asked node's own links to them.

**Fix.** A member counts only if it and the leader both say, in [the census](last-copy-called-safe.md), that they
reach each other.
Each node's state also lists the neighbours that it cannot reach, so `status` shows such partitions as degraded.

**Cost.** As there.

**Test.** `SafetyStoriesTest.theNodeThatJoinsTheEndsOfACutLinkIsNotSafeToStop`.

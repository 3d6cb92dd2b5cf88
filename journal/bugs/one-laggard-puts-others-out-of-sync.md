# One member that stayed behind put healthy ones out of sync

**Found by** a model's reading of `Copies`, and shown in the simulator.

**How it showed.** With 5 replicas and `min.insync.replicas=4`, a write got code 20 although four members kept up.

**Cause.** All members shared one index that they had to reach. While any lagged, it rose to the commit index every second, and a healthy member
that was not in that entry's majority fell below it for a moment.

**Fix.** Each member that was waited for in vain has its own. It costs nothing.

**Test.** `MinInSyncStoriesTest.aMemberThatStaysBehindPutsNoOtherOutOfSync`.

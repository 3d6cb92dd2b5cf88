# Over 16 restarts hid a fork

**Found by** a model's reading of [the design](../two-pasts.md), and shown in the simulator.

**How it showed.** A cluster went back to snapshots, and restarted 20 times before it met the other. Neither side noticed.

**Cause.** A timeline kept only its last 16 restarts, and the first on the snapshots is the proof.

**Fix.** From level 10 it keeps 16 older ones too, and prefers those that followed a long quiet.

That still missed a fork among 70 restarts at a steady pace. And if the lost past had 20 restarts, **the side that went on was superseded**: its own restarts
looked like forks, and it had forgotten the time of the true one.

**Second fix.** Each node joins the timelines that it sees, and keeps the last 500 restarts in its lineage (`Timelines.merged`). No fold changes, and earlier releases judge by the longer list too.

**Cost.** About 14 bytes in a lineage for each restart of most of a log's members, up to 7 kB.

**What is left.** Both faults return after 500 such restarts. A lineage of any bounded size has fewer values than there are pasts, so two of those must look alike.

**Tests.** `RevivalStoriesTest.aSourceOnSnapshotsIsFoundOutAmidManyRestarts`, and `TimelinesTest`.

# Over 16 restarts hid a fork

**Found by** a model's reading of [the design](../two-pasts.md), and shown in the simulator.

**How it showed.** A cluster went back to snapshots, and restarted 20 times before it met the other. Neither side noticed.

**Cause.** A timeline kept only its last 16 restarts, and the first on the snapshots is the proof.

**Fix.** From level 10 it keeps 16 older ones too, and prefers those that followed a long quiet.

**Cost.** Up to about 220 more bytes in a route of control or the catalog, and for each in a lineage.

**What is left.** No bounded list keeps every restart. One that comes amid dozens at a steady pace can still be dropped.

**Tests.** `RevivalStoriesTest.aSourceThatHasRestartedTwentyTimesOnItsSnapshotsIsStillFoundOut` and `TimelinesTest.aForkStillShowsBehindManyRestartsInARow`.

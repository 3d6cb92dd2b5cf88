# A mistyped `cluster` barred a node id

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** A node that had once started with `cluster=mian` was ignored after the name was corrected, and stayed
in `status`.

**Cause.** The first greeting bound an id to a cluster, in memory and for good.

**Fix.** Only control and the catalog bind an id. A node that neither has on record is listed only while it is up, and
may come back under another name.

**Cost.** None. Nodes of earlier builds keep the mistake until they restart.

**Test.** `PeersTest.aNodeThatWasNeverAdmittedMayComeBackInAnotherCluster`, and the test after it.

**What failed.** The first fix kept a stale list when a node that was not yet on record came up, so it missed the routes
that were announced meanwhile. Seeds 1187 and 1443 showed that, as a move that never ended and a status that never
cleared. `PeersTest.aNodeThatIsNotYetOnRecordIsListedAsSoonAsItIsUp` pins it.

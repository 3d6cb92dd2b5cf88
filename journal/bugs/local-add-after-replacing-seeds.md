# `local add` gave a new node only dead seeds

**Found by** a model tester (the manual's procedures).

**How it showed.** After the first three nodes were decommissioned, a new one never served.

**Cause.** It copied another node's `seeds`.

**Fix.** It gets the first nodes that are there.

**Test.** `ResizingTest.aNewNodesSeedsAreNodesThatAreStillThere`.

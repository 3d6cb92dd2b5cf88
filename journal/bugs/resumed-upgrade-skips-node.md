# A resumed upgrade skipped a node that ran the old build

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** A node that crashed in `returning` was started on the old build. The rerun said "3 of 3 nodes done".

**Cause.** A wave that had got past `restarting` was taken as upgraded, and the list of pending nodes was fixed at the
start.

**Fix.** A resumed wave's builds are checked at every step, and one that must restart again begins with `checking` if
its nodes are up. Each wave is chosen from all nodes that lack the build, those added meanwhile included.

**Cost.** None.

**Test.** `UpgradeStoriesTest.aNodeThatWasPutBackOnItsOldBuildIsUpgradedAgain`.

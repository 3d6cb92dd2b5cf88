# A paused move halted an upgrade of its target

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** `checking` waited for history that takes hours to copy, while `status` showed nothing degraded.

**Cause.** The upgrade waited for every unreleased partition, and `status` only for those whose former members are not
all up.

**Fix.** Both use the latter test. [The census](last-copy-called-safe.md) now shows for each wave that nobody needs
its records.

**Cost.** None.

**Test.** `UpgradeStoriesTest.theTargetOfAPausedMoveIsUpgradedWhileItStillCopies`.

# Clocks that differ halted an upgrade

**Found by.** A model's review of the source.

**How it showed.** In the simulator, with two clocks an hour off, the first step timed out at once.

**Cause.** A step's age and a driver's silence were one node's wall clock less another's.

**Fix.** Each node times both on its monotonic clock, from when it saw the change (`UpgradeWatch`).

**Cost.** A node that restarts times the step afresh.

**Test.** `UpgradeStoriesTest.clocksThatDifferNeitherHaltItNorUnseatItsDriver`.

# One slow node kept an upgrade by zones from ever stopping a zone

**Found by.** The run at full size, in [northwind.md](../northwind.md).

**How it showed.** The first zone stayed in `draining` until the step timed out.

**Cause.** A wave was not safe while any quorum would have needed a slow node, and a node may be slow for good.

**Fix.** An upgrade waits at most 30 s for that. `drain` and `safe-to-stop` still name it.

**Cost.** Writes then wait for the slow member while the wave is down.

**Test.** `UpgradeStoriesTest.aSlowNodeInAnotherZoneOnlyDelaysAWave`.

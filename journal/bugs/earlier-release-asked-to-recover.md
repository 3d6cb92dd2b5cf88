# The command line let an earlier release recover or abandon

**Found by** the model developer who fixed [the referral](abandon-refers-to-earlier-build.md), as what that left. With only nodes of an earlier
release in `--admin`, `abandon` left no gap. `recover` went to whichever node answered first, and an earlier release passes no recovery that
its disks have forgotten.

**Cause.** The command passed over an earlier release only for `abandon`, and only if an upgraded node had answered too.

**Fix.** Neither command is ever sent to a node that does not say that it is upgraded. If no other answers, it fails and says why.

**Cost.** The operator must start the nodes with this build first. An earlier release's own command line is beyond reach.

**Test.** `OperatingTest.norIsAnythingGivenUpThroughReleasedBuildsAlone`.

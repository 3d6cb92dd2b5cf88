# A restarted node released a hold while the target was down

**Found by.** A model tester, whose part was "recovery", on real processes.

**How it showed.** `move release` answered 200 through a restarted node, and 409 through the others.

**Cause.** The node had only first routes, which show no standbys, so it examined no partition.

**Fix.** `HeldHealth` takes [the census](last-copy-called-safe.md) first. A partition that no leader confirms, or a
held one whose leader does not reach every member, refuses the release.

**Cost.** Any partition without a leader holds up a release, held or not. `--accept health` still overrides that.

**Test.** `SafetyStoriesTest.aRestartedNodeDoesNotReleaseAHoldWhoseTargetIsDown`.

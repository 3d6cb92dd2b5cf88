# `upgrade cancel` undrained a node that was about to be restarted

**Found by** a model tester, by reading.

**How it showed.** In the simulator: after a cancel in the `restarting` step, a second node of three was called safe to stop, while the first
one's restart command could still stop it.

**Cause.** The end of an upgrade undrained its whole wave, and nothing else records that a command is running.

**Fix.** A cancel first halts the upgrade with the nodes that have yet to restart taken out of its wave, and then ends it. They stay drained, as
by `baton drain`. Earlier builds fold both changes alike, but a cancel that one of them serves still undrains.

**Cost.** The operator undrains those nodes, and the command says so.

**Test.** `UpgradeStoriesTest.aCancelLeavesDrainedTheNodeWhoseRestartCommandMayStillRun`.

**What the fix broke.** The command now read the status first, and gave up at once if the catalog had no leader, where it used to ask for 15 s.
Another model tester showed that with two paused nodes. It asks again now (`OperatingTest.cancellingAnUpgradeOutlastsAChangeOfLeader`).

# `upgrade cancel` after a takeover undrained a node that was about to be restarted

**Found by** a model's reading of [an earlier fix](cancel-undrains-restarting-node.md), and shown in the simulator.

**How it showed.** A command was told to restart a node and fell silent. Another took over, and was cancelled. A second node of three was then
called safe to stop.

**Cause.** Only the step `restarting` says that a restart command may be running, and a takeover went back to `draining`.

**Fix.** A takeover stays in `restarting` while a drained node has yet to come back. That step now checks all that `draining` does, but for
slow nodes, before it names a node to restart.

**Cost.** None in an upgrade that nobody takes over, unless the wave stops being safe between those steps. It then waits.

**Tests.** `UpgradeStoriesTest.soDoesOneAfterAnotherCommandHasTakenOver` and `aNodeThatWasUndrainedInAHaltHandsOverAgainBeforeItsRestart`.

# A node that was called safe to stop went back into service by itself

**Found by** a model tester. An upgrade halted with a node drained, and `safe-to-stop` said yes. The upgrade was run again, undrained that node
and stopped the next. With both off, writes stopped.

**Cause.** A yes holds because every later verdict counts drained nodes as stopped. But it was also given for nodes whose drain no operator owned:

| The node was | It came back into service when |
|---|---|
| In the wave of a halted upgrade | The upgrade was run again, or cancelled |
| In the wave of a running upgrade | It had restarted |
| Down, or stopping after SIGTERM, and not drained | It started again, or its cut ended |

**Fix.** A yes needs a duty that only `undrain` ends. In a halted upgrade an operator's yes takes the node out of the wave, as
[a drain does](resumed-upgrade-undrains-node.md). A viewer may change nothing, so it gets a no there. In the other cases the answer is no, and names `baton drain`.

**Rejected.** Leaving every halted wave drained. Each rerun would then need an `undrain` first.

**Cost.** A dead node must be drained before it is called safe. After a yes in a halt, the operator must undrain.

**Tests.** `UpgradeStoriesTest.aNodeThatAnOperatorDrainsOrIsToldIsSafeInAHaltStaysDrained` and `aNodeThatARunningUpgradeWillPutBackIsNotCalledSafeToStop`,
and `DrainStoriesTest.aNodeThatIsOnlyDownIsNotCalledSafeToStopAsItWouldComeBackInService`. All failed before.

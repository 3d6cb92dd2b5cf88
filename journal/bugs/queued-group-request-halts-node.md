# Two pipelined group requests halted any node

**Found by** a model tester (limits and guards).

**How it showed.** The second of two requests had a long string that was not UTF-8, and the node exited with 70.

**Cause.** That of [the Heartbeat](heartbeat-halts-coordinator.md). A request that had waited in its queue was
encoded outside any guard.

**Fix.** The same: the port refuses the string.

**Cost.** None.

**Test.** `RequestReaderTest`.

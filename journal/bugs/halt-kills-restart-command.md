# A halting upgrade killed its restart command

**Found by.** A model tester, whose part was "operator's tools", on real processes.

**How it showed.** Another node crashed while the command had its node stopped. The upgrade halted and killed the
command, so that node stayed down too.

**Cause.** The driver interrupted its threads however it ended.

**Fix.** After a halt, a cancel or a takeover it waits for the commands under way, for up to one step's timeout. If it
must kill one, it says that the node may be down.

**Cost.** The command may end later than the upgrade.

**Test.** `OperatingTest.anUpgradeThatHaltsLetsItsRestartCommandEnd`.

# A paused move never made up for a lost source disk

**Found by** a model tester, on real processes, before it was released. With the move paused and all nodes restarted, one source disk after another was emptied. Nothing was copied, and in the end no record was left.

**Cause.** A pause had begun to stop the copy of history too, unless a holder was down or was known to have been emptied. That knowledge is only in memory (`EmptiedHolders`), so a restart of the target forgot it.

**Fix.** A pause holds only while every former member says that it has all the history (`Copier.isPaused`). When in doubt the copy goes on, at its usual pace.

The status had the same fault, and called the partition "at full strength". Now a former member says in its history reports whether it has all from before the present leg, so that one which only lags is told from one that was emptied.
Memory decides only for nodes of 0.8.0, which make no reports. Those of 0.9.0 and 0.10.0 do not make that difference, so their partitions count as degraded while they lag.

**Test.** `CopyPaceStoriesTest.aHolderThatIsEmptiedWhileTheTargetIsDownEndsThePause` and `aTargetThatHasRestartedSeesThatAHolderWasEmptied`.

# A paused move never made up for a lost source disk

**Found by** a model tester, on real processes, before it was released. With the move paused and all nodes restarted, one source disk after another was emptied. Nothing was copied, and in the end no record was left.

**Cause.** A pause had begun to stop the copy of history too, unless a holder was down or was known to have been emptied. That knowledge is only in memory (`EmptiedHolders`), so a restart of the target forgot it.

**Fix.** A pause holds only while every former member says that it has all the history (`Copier.isPaused`). When in doubt the copy goes on, at its usual pace.

**What is left.** Until that copy ends, a restarted node's `status` still calls the partition "at full strength".

**Test.** `CopyPaceStoriesTest.aHolderThatIsEmptiedWhileTheTargetIsDownEndsThePause`.

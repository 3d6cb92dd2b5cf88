# A release trusted checks that were skipped, or that no longer stood

**Found by** a model's reading of `HistoryRepair`, after simulator seed 427400. Stories then showed both holes. That seed was not replayed.

**Causes.** A member remembered how far it had checked, as one offset. The release of a stand-in checks only the chunks since the loan, and so moved that mark
past the older ones. A later handoff then let a true holder go while a member had a garbled batch.

A member's report also stood for the whole term, even if it found damage while the others were still copying.

**Fix.** A member remembers each chunk that it has checked. A hole or a wrong digest strikes that chunk out, and takes the report back, which also ends a release
that is still raising floors. The message is a report for leg 0, which a leader of the last release ignores.

**Cost.** About 100 bytes of heap for each checked chunk. A member whose disk fills after its report now holds the release up, as it always did before its report.

**Wrong guesses.** The first story garbled a member that stays up. But that one checks everything when the loan begins, as an owner is then among the former members.
Only the node that restarts skips anything. In another, the scrub came first.

**Tests.** `UpgradeStoriesTest.chunksThatTheReleasesOfStandInsSkippedAreCheckedBeforeATrueHolderGoes` and `ReleaseStoriesTest`.

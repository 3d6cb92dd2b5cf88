# A move with `--copy-first` waited for broken links

**Found by** the model that fixed [the same for other moves](several-links-stop-move.md), as what that fix left.

**How it showed.** Every partition stayed in `shadowing` when each source node was cut from another target node, or a
cluster of one node from one.

**Cause.** The plan waits until each planned node has the history. One that the leader could not reach was not fed, had
nobody to copy from, and could not report.

**Fix.** It is fed through a relay, as the catalog's shadows are, and copies from the other planned nodes. They pass its
report on, and it repeats that twice a second (`EarlyCopies`). Leaving it out of the wait would have been shorter, but the
option promises every copy before the seal.

**Cost.** A new field in the report. Only a leader that supports feature level 5 is given one that was passed on.

**Test.** `BrokenLinkStoriesTest.aMoveThatCopiesFirstGoesOnTooOnceEveryTargetHasTheHistory`, which failed before in all
six cases. On real processes, with three links cut, the move of 87 partitions took 10 s.
`aMoveThatHasNoWayRoundNamesTheLink` had used this bug, and now cuts the source from two of three targets.

# On nodes that had gone back to snapshots, `abandon` said that nothing was left to lose

**How it showed.** A source was started on unmarked snapshots from before its move, with the target down. `abandon` of the target listed no loss, though only the target had the later records.

**Cause.** The list comes from the survivors' routes, which have no trace of the move. Only the target could have shown that they went back.

**Fix.** If no survivor has heard the lost cluster serve since its own start, the list has a row `(unknown)` for whatever may have moved there. Survivors that have only restarted get it too, as their disks look the same.

**Test.** `RevivalStoriesTest.abandonListsWhatNodesThatMayHaveGoneBackCannotKnow`.

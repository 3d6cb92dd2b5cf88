# `abandon` halted a node whose store was ahead of its journal

**Found by** the simulator, in one seed of 70,000, and then by a model tester on real processes.

**How it showed.** A held source was restored from a backup that was taken under writes, and its target was abandoned. The node with the best copy halted
with "the open chunk reaches the end", at every try, and the partitions stayed down.

**Cause.** `recover` and `abandon` each built a partition's next state, and shared only the step that adds what the stores hold beyond the log. That step left the
log's last chunk open. `recover` closed it later. `abandon` first folded its seal into the result, and the fold checks its chunks.

**Fix.** There is one builder (`RecoveredState`), which takes either order (`NextLeg`). It closes every chunk, and then folds the seal. So `abandon` now also has
rules that only `recover` had: its own ballot after the copy's last entry, so that no tail passes for committed, and the handling of a partition that is being adopted.

**Test.** `AbandonStoriesTest.aSurvivorKeepsWhatItsStoreHoldsBeyondItsJournal`, and the mutant `abandon-leaves-a-chunk-open`.

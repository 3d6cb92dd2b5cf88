# Open bugs whose fixes are built, and not merged

**Found by** model testers, and confirmed by tests that fail. These commits are in the history, with those tests, and none of this code is in the tree.
Neither has passed the whole test suite, random seeds or a run on real nodes.

| Commit | Bug | Its fix |
|---|---|---|
| 253dbb68 | A [left-out member](left-out-member-stays-full.md) stays full, or frees its inputs before it has the outputs | It exchanges them one chunk at a time, and `SwapsAreSafe` checks its copies |
| | The answer to a retry counts a full member that skipped the batch | It does not count that member |
| | Records that a transaction held, and that expire just after its commit, get no grace | They get it |
| d1fc0c75 | A [foreign epoch](old-restart-rewinds-foreign-epoch.md) rewinds a consumer | An epoch that does not fit is dropped when the commit is written |

Shrinking a pass's window after a forced deletion was [also tried](deletions-starve-compaction.md), and gave no swaps.

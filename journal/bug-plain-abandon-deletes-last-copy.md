# Listing what abandon would do deleted the last copy

**Found by** the model tester of the operator's tools. The second listing said "starts empty" of what the first had kept.

**Cause, fix and cost** are [those of plain recover](bug-plain-recover-deletes-last-copy.md).

**Test.** `AbandonStoriesTest.aListingDeletesNoCopyThatItsPartitionHasLeft`.

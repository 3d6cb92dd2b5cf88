# A lost disk replaced the records of a partition that was added again

**Found by** the model tester of the operator's tools. The old disk's replica was in a later leg, so the live members installed
its state, and the repair replaced acknowledged records.

**Cause, fix, cost and test** are [those of the split](regrown-partition-splits.md).

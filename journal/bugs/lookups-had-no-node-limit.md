# Notes of consumers' look-ups had no limit for a node

**Found by** a model's reading of `BoundLookups`. It was not shown on real nodes.

**Cause.** Each partition could keep 4,096 events, or 250 KB, and dropped old ones only at its next barrier. A node leads thousands of partitions.

**Fix.** All share a 128th of the heap (`LookupBudget`). Past that, the partition with the oldest news forgets everything, as at a change of leader. Half a round could end too soon, and vouch for the wrong member.

**Cost.** The members that had just begun there have unknown starts.

**Test.** `BoundLookupsTest.aFullNodeForgetsThePartitionWithTheOldestNews`.

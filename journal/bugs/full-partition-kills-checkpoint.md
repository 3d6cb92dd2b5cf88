# A partition at its limits killed small nodes at each checkpoint

**Found by** the model tester of limits and guards.

**How it showed.** With heaps of 256 MiB, and one partition full of offsets and producers, two of three nodes ran out of
heap at the next checkpoint.

**Cause.** One partition could take all of each budget of the node, and a checkpoint holds its state four times: as it is,
as a snapshot, encoded, and once more when the few bytes after the snapshot doubled the writer's array. A checkpoint also
wrote 32 partitions at a time, of any size.

**Fix.** A partition gets a quarter of the node's room for producers and for offsets. A large array grows by an eighth.
After 4 MiB a checkpoint waits for the disk. It cannot wait by `whenDurable`, as those actions may be held back until the
checkpoint ends.

**Cost.** On heaps under 1 GiB a partition remembers fewer than 250,000 producers.

**Test.** `ProducerLimitsTest`, and `ProtoWriterTest`.

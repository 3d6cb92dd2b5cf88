# A zombie took its transactional id back from a rebuilt shard

**Found by** a model's reading of [the design](../transactions-in-a-recovery.md).

**How it showed.** A shard lost every copy. A producer that had been fenced asked for its next epoch, got the id, and so fenced its successor.

**Cause.** An id with no row was taken to have expired, after which a running producer may resume.

**Fix.** A rebuilt shard notes the time. For the seven days in which a lost row would not have expired, it fences a running producer that has no row. A new instance gets the id.

**Cost.** The rightful producer must be created again too, as after any other recovery of its shard.

**Test.** `LostTransactionalIdsTest`.

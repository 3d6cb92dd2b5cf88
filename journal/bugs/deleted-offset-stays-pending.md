# A deleted offset stayed pending, and its group could not start

**Found by** a model tester.

**How it showed.** A job sent an offset and was killed. An operator deleted that offset. The group's next consumer read nothing until the transaction timed out. On Kafka 4.4 it read within 3 s.

**Cause.** OffsetDelete wrote only to the data partition. The shard's row still listed the offset as pending, though the deletion's later token had made it void.

**Fix.** Once a partition has stored a deletion, the shard removes that group's pending offsets with earlier tokens, and logs that before it answers (`PendingOffsets.onDeleted`).
Doing so before the deletion is stored could drop an offset whose deletion then fails.

**Cost.** One entry for each transactional id that had such an offset.

**Test.** `TransactionalOffsetTest.deletingAnOffsetDeletesThoseThatWerePendingBefore`.

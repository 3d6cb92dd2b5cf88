# A retry counted a member that lacked its batch

**Found by** reading, and then shown on real nodes by a model tester.

**How it showed.** With `min.insync.replicas` of 3, a member came back with a full disk. About 10 retries were acknowledged while two disks had their batches.

**Cause.** A member counted by its place in the log. A full disk or a snapshot takes it past records that it does not store, so a new member counted too.

**Fix.** For a retry, and for any batch that a snapshot, a full disk or a change of leader has overlapped, the leader asks the members whether they store it (`BatchCopies`).
One that lacks it copies and flushes just that batch, unless its disk is full. A batch that the port finds in the log is counted in the same way.

**What failed.** 253dbb68 had the leader remember who had skipped. A later leader knew nothing, and new members still counted.
Waiting for a member's whole history, as Kafka does, would fail producers in every slow move.
Refusing only the retry passed the simulator and still lost 17 copies on real nodes: librdkafka takes a later batch's acknowledgement for one of all earlier batches.
So a producer's later batches now wait for those that are uncounted (`UncountedBatches`).

**Cost.** Two round trips for such a batch, and up to a second for a flush on a member that is copying. Topics that ask only for a majority pay nothing.

**What is left.** A retry with scheduled messages has no offset, nor has an old one that the port cannot find. Members then answer for the last two chunks of each history.

**Tests.** `FullDiskStoriesTest.norOnceItHasSomeRoomButStillLacksTheBatch` and `MinInSyncStoriesTest.newMembersCopyABatchBeforeItsRetryIsAcknowledged`.

# A refused batch was stored, and shut out another user's transactional id

**Found by** a model tester.

**How it showed.** One user sent a KIP-890 batch under its own transactional id, with another user's producer id and epoch 30,000. It was refused, but stored. The other user's sends to that partition then got `INVALID_PRODUCER_EPOCH`, even after restarts.

**Cause.** The port wrote a batch while it asked the coordinator to enrol the partition. Only the coordinator knows whose producer id and epoch those are.

**Fix.** A batch, and a refusal of one, goes to its partition only once that is enrolled. The port's memory of enrolments includes the transactional id.

**Rejected.** Writing ahead for a confirmed producer's next epoch. It is faster, but still stores the refused batches of zombies and of faulty clients.

**Cost.** One more sync in a row for a KIP-890 transaction. One Java 4.4 producer's transactions a second, in two alternating pairs of runs, with three nodes on four cores of a busy machine.
The later build has other fixes too, such as [the question for offsets](committed-offset-silently-dropped.md).

| Shape | Before | After |
|---|---|---|
| 1 partition | 204, 237 | 162, 185 |
| 3 partitions | 154, 149 | 119, 117 |
| 1 partition and an offset | 179, 145 | 133, 138 |
| 3 partitions and an offset | 115, 107 | 97, 97 |

**Tests.** `TransactionsTest.writesNoBatchOrRetryUntilItsPartitionIsEnrolled` and `TransactionStoriesTest.aBatchWhosePortAndProducerDieBeforeItsEnrolmentIsNotStored`. Both used to demand that the batch be stored.

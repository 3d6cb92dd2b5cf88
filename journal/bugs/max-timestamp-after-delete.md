# The highest timestamp was wrong after DeleteRecords into a batch

**Found by** the model tester of storage.

**How it showed.** ListOffsets for the highest timestamp gave the best record that was left of a batch whose highest
had been deleted, though a later batch had a higher one.

**Cause.** The search goes by batches' highest timestamps, and stopped at the first batch that it found.

**Fix.** If that batch's best live record is below its highest timestamp, the search goes on from its end, and the
better of the two is given.

**Cost.** A second search, in that case only.

**Test.** `FetchTest.theHighestTimestampIsNotThatOfADeletedRecordsBatch`.

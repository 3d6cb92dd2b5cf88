# A record with millions of headers killed the node that parsed it

**Found by** a model tester, who had the fixes for memory to break.

**How it showed.** A gzip batch of 28 kB had one record with 14 million empty headers. A node of 1 GiB ran out of memory if the record was scheduled.
If it was not, it was stored, and a search by time or an old re-encoded retry did the same.

**Cause.** Kafka's readers make over 100 bytes of objects for a header of 2 bytes. The limits counted only bytes.

**Fix.** Searches and retries read stored batches with `StoredRecords`, which passes over headers, so batches that are stored already do no harm.
Splitting off scheduled records still needs Kafka's reader. In such a batch a record may have 10,000 headers, or the batch gets `INVALID_RECORD`.
Other batches have no limit, as on Kafka.

**Rejected.** Kafka's `skipKeyValueIterator`, which still parses headers if the batch is not compressed.

**Test.** `BatchCheckerTest.onlyABatchThatMustBeSplitHasALimitOnHeaders` and `aStoredBatchIsReadInTheRoomOfOneRecordWhateverItsHeaders`.

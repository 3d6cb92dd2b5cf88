# A transaction could not commit the offsets of over 101 partitions of a topic

**Found by** a model tester (review of the changes to transactions).

**How it showed.** The node closed the connection at every try, for Java and librdkafka alike.

**Cause.** The guard against repeated names took an element's first text for its key. For an offset that is its metadata, which is empty in all.

**Fix.** Metadata is no key.

**Test.** `RequestReaderTest.aTransactionsOffsetsAreToldApartByTheirPartitions`.

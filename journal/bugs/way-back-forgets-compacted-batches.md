# After `move back`, Kafka lacked the batches that Baton had compacted

**Found by** a model tester of adoption.

**How it showed.** A broker was down in the hold while Baton compacted. Once it led, a retry replaced a newer value, and librdkafka died of `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** A follower learns sequences only from headers. Kafka's cleaner keeps each producer's last batch with all its offsets. Baton's drops or shortens it.

**Fix.** Answers to Kafka's brokers restore those headers from the table of producers (`StandbyRecords`). That also covers batches deleted before a broker has fetched them.
A log that ends in an empty batch goes back with its true end.

**Not built.** Compacting only what all brokers have fetched lets one dead broker fill the disks, and repairs nothing that is compacted already.

**What remains.** A broker that has been behind since before the log's last transaction gets no empty batches for that part. The table does not say which were transactional.

**Cost.** A pass over the partition's producers for each answer that has a gap.

**Tests.** `StandbyRecordsTest`, and `AdoptedLogsIT.cleanedLogsAndOldTransactionsMeanTheSameOnBothSides`. Its first form waited for Kafka to remove a log's last tombstone, which it did not in three minutes.

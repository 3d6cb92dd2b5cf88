# A Kafka log that ends in an empty batch has a lower end after its cut

**Open. Found by** a model tester of adoption, which suspected that consumers would stall.

**How it shows.** They do not. On such a log, written into a stopped broker, Java read to the end, and kcat at Kafka's end got the next record. But until that record, the end offset is that of the last stored one.

**Cause.** Empty batches are not stored. Kafka never cleans its active segment, so that must be empty too.

**Not built.** Naming Kafka's end would stall every consumer that reads up to it. Serving the empty batch makes kafkajs fetch in a tight loop.

**Tests.** `UpstreamFoldTest.aLogThatEndsInAnEmptyBatchKeepsItsEnd` shows it. `AdoptionGatesIT.aLogThatEndsInAnEmptyBatchStallsNobodyAndALaterTopicMustFitToo` has the consumers.

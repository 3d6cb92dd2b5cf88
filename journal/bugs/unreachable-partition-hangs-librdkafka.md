# One partition out of reach stopped librdkafka consumers for good

**Found by** the model tester of clients and connectors.

**How it showed.** Consumers started while one of their two topics was behind a cut. After it healed they kept their
partitions and read nothing. That was always so with 1.9, and with 2.14 if the assignment changed meanwhile.

**Cause.** OffsetFetch failed with `COORDINATOR_LOAD_IN_PROGRESS` for the group. We took that for a code that every client
repeats. librdkafka leaves the partitions in its list of those that it has asked for, and never asks again.

**Fix.** librdkafka gets no error for the group, and `UNSTABLE_OFFSET_COMMIT` for each partition, which it does repeat.
The offset beside it is -1000, its own word for "ask the coordinator".

**What would have failed.** By its source, the usual -1 is unsafe there. If the assignment has changed meanwhile, it
starts the partition at that offset, which means a reset. Nor can other libraries get this form: Java's admin client
leaves out a partition with an error, and says nothing.

**Cost.** Its admin client sees the error on each partition that it named, and not on the group.

**Test.** `OffsetFetchErrorsTest.librdkafkaIsToldToAskAgainForEachPartition`.

# Records beside a scheduled one were acknowledged with other records' offsets

**Found by** a model tester. librdkafka reported offsets 0 to 4 for records that were stored at 101 to 105.

**Cause.** Such a batch got the base offset -1, and librdkafka, Sarama and kafka-go add each record's place to it.

**Fix.** The base is minus the batch's count, so every sum is negative. Java and kafka-python know only -1 as "none", and kafkajs adds nothing, so they keep it.

**Rejected.** True offsets. One base cannot give them, as the scheduled records leave holes among the places.

**Test.** `ScheduledTest.noLibraryWorksOutAnOffsetForTheRecordsBesideAScheduledOne`.

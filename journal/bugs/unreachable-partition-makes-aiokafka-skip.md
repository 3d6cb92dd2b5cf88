# One partition out of reach made an aiokafka member skip its backlog

**Found by** the model tester of clients and connectors.

**How it showed.** A member started while one of its two topics was behind a cut. It jumped to the end of both, and
committed that: 180 records were never read.

**Cause.** OffsetFetch failed for the whole group. From version 2, Kafka's classes give such an error with no
partitions, and aiokafka reads only the partitions' codes. So it saw no offsets, and reset. Kafka answers so only while
a coordinator loads, but here an unreachable data partition does it too.

**Fix.** Up to version 7, each partition that was asked for carries the group's error as well. That is done at the node
that the client reached, so it covers an earlier build's coordinator, and refusals by ACLs.

**Cost.** A failed answer is as large as in version 1.

**Test.** `OffsetFetchErrorsTest.everyPartitionCarriesTheGroupsError`.

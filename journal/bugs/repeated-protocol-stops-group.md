# A join that named an assignor twice left its group unable to form

**Found by** `ExtremeRequestsIT`, once it no longer overlooked the log's "A group operation failed". It showed in one of two runs.

**Cause.** Kafka's group counts each mention of a protocol as a member that supports it, and takes as candidates those whose
count equals its size. With none, the end of the rebalance threw, and the joins got no answer.

**Fix.** Such a join gets `INCONSISTENT_GROUP_PROTOCOL`.

**Test.** `RepeatedProtocolTest`.

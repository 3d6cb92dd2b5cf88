# A fenced producer's write was stored and acknowledged

**Found by** a model tester of the core's record.

**How it showed.** A Java 4.4 producer was fenced inside a transaction. After 256 others had committed in its partition, it sent again, with success. Its commit was refused, but `read_uncommitted` got the record.

**Cause.** The port remembered the enrolment and did not ask the coordinator. The partition had forgotten the marker, so the batch opened the transaction again.

**Fix.** A batch whose enrolment is only remembered can join its transaction, but not open it. If that is not open, the port asks the coordinator. Any feature level will do.

**Rejected.** Raising the epoch in the producer's row at each marker. It needs a new level, and rows are forgotten too.

**Cost.** A batch that overtakes its transaction's first in a partition takes one more entry and one more call to the coordinator.

**Test.** `EnrolmentStoriesTest.aFencedProducerStoresNothingOnceThePartitionHasForgottenItsMarker`.

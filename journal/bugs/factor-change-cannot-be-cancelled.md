# A reassignment that changed the replication factor could not be cancelled

**Found by** a model tester (Kafka's admin tools).

**How it showed.** Once one partition was done, every cancel got `INVALID_REPLICA_ASSIGNMENT`.

**Cause.** A cancel asked for the former factor. That changes only if all partitions do, and a finished one cannot be cancelled.

**Fix.** Unless all are cancelled, a partition goes back to its former nodes at the new factor. If that is higher, the first nodes that were asked for
fill it up.

**Test.** `ReassignmentStoriesTest.partOfAChangeOfFactorIsCancelledAtTheNewFactor`.

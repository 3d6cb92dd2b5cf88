# Java 4 either races with its validation, or misses a break

**Open. Found by** the work on [leader epochs](../leader-epochs.md).

**How it shows.** For a day after a loss of power or a topic's recreation, a change of leader can make a slow KIP-848 consumer throw and skip. One that does not poll at all in that day notices neither event.

**Cause.** Java validates whenever Metadata shows a new leader with an epoch, and only then.

**Why it is open.** A longer time trades the second for the first. Only a rule for each consumer would end both, but its fetch does not name its position's epoch, and its Metadata requests come by any connection.
Showing every epoch, and giving batches without them, were [both built](../leader-epochs.md#the-options), and each skipped records.

**Tests.** `LeaderEpochsTest.java4IsSparedTheRaceOnceItHasValidated` and the next show them.

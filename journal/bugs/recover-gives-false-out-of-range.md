# Recover told waiting consumers that they were out of range

**Found by** the model tester of the operator's tools. A consumer that had read lost records was reset to the latest offset as
the partition came back, and skipped new records.

**Cause.** Its fetch waited in a barrier. The answer gave the log's end, which stays before a gap until a record follows.

**Fix.** A barrier also gives the next offset. Fetches and OffsetForLeaderEpoch judge by that.

**Cost.** One optional field.

**Test.** `RecoveryStoriesTest.aReplicaThatHasYetToHearOfTheGapCallsNoOffsetInItOutOfRange`. My first test, a fetch
that waited through the recovery, passed without the fix.

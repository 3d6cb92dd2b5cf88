# After abandon, a disk that turned up served records that were given up

**Found by** the model tester of the operator's tools. A survivor's disk came back after `abandon`, and its node served lost
records under offsets that new ones had.

**Cause.** `abandon` used offsets again, and erased the old records only on the disks that were present.

**Fix and cost** are [those of the skipped records](W13-abandon-skips.md). The old records now lie in a gap, which
is never served and is removed.

**Test.** `AbandonStoriesTest.aConsumerThatHadReadLostRecordsMissesNoNewOne` shows the gap, and
`RecoveryStoriesTest.oldDisksThatTurnUpForkNothingAndBringNoRecordBack` what a gap does to such a disk.

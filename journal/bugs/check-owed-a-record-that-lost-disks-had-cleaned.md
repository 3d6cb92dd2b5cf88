# The simulator said that a recovery gave up a record that a surviving disk had

**Found by** one seed of 70,000. The fault was in the check.

**What happened.** A recovered partition was compacted, moved and released, and the source deleted its copies. 70 ms later all three of the target's disks were lost.
`recover` rightly listed the whole partition as lost.

**Cause.** `RecoveryKeepsWhatIsLeft` holds a node to what it has handed over since a recovery, until a disk that had the same batch is lost. But it saw only batches as they were sent.
The target had copied cleaned chunks, so the loss of its disks excused nothing.

**Fix.** The check also notes what each node holds in cleaned chunks. A batch is excused once the last such copy is lost, and no sooner. With only that change, the seed passes on the commit where it failed.

**Test.** `CompactionRecoveryStoriesTest.aMovedRecordIsOwedUntilItsLastCleanedCopyIsLost`.

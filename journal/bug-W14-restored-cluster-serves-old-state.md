# A cluster that is restored from backups serves its old state

A known issue, shown on real processes by the model tester whose part was recovery. **It is still open.** All three
nodes were restored. They served the old records, and gave lost offsets to new ones.

**Why it cannot be detected.** A backup is what a power loss at that instant would have left, and a cluster must restart
by itself after one. Every input of every node is then the same in both cases. File times and inode numbers are no
evidence: snapshots of a volume keep them, and a folder that is moved to a new machine does not.

**Evidence from outside** is partial. A linked cluster and a client's leader epoch know of changes of leader, not of
writes, and in this find there were none. A fetch with an epoch that the partition never had is refused. The cluster is
not stopped by one, or any client could stop it. Using a linked cluster's later catalog was not attempted.

**What an operator can do** is restore a minority and run `recover`, which leaves a gap. The manual now says so.

**Test.** `RecoveryStoriesTest.aClusterThatIsRestoredFromBackupsUsesNoOffsetAgain`, expected to fail.

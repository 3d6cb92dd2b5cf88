# `verify` did not read a journal that was checked just before

**Found by** the model tester whose part was the changes to disks. A journal file was cut short on a running node,
`verify` passed, and the next start set the journal aside. Peers repaired the node.

**Cause.** An inspection asked for the check once for each partition. So `JournalChecks` rested after a round, for a
second for each 8 MB, and answered at once during a long rest. It could not tell a new `verify` from the last one's next
partition.

**Fix.** An inspection names itself in its requests, and `DiskChecks` asks once for each. The rests are gone.

**Cost.** Every `verify` and `move report` reads each node's journal once. One that an earlier build runs has no name, and
has it read every 10 s.

**Test.** `StoreTest.aCheckOfALongJournalFindsDamageThatCameJustAfterTheLastCheck`.

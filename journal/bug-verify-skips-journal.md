# `verify` does not read a journal that was checked just before

**Found by** the model tester whose part was the changes to disks. A journal file was cut short on a running node,
`verify` passed, and the next start set the journal aside. Peers repaired the node.

**Cause.** An inspection asks for the check once for each partition. So `JournalChecks` rests after a round, for a
second for each 8 MB, and answers at once during a long rest. It cannot tell a new `verify` from the last one's next
partition.

**Open.** Waiting for the next round would cost a rest for each partition. A fix needs the inspection's requests to say
when it began. Damage that comes in a rest is found by the next check after it.

**Test.** `StoreTest.aCheckOfALongJournalFindsDamageThatCameJustAfterTheLastCheck`, which is expected to fail.

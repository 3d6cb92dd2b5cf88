# A store of an earlier release stayed set aside for ever

**Found by** the model tester whose part was the changes to disks. The restart that upgraded a node found a bad journal.
Earlier releases never read a running node's journal, so that is when one is likely to be found. After one more
restart, 66 MB of a disk of 600 stayed set aside, even once the topic had been deleted.

**Cause.** Only this build notes the realm in a store. `Leftovers` kept a store without it as perhaps another realm's,
and with it all that was not taken back: expired records, deleted topics, partitions that had moved on, and what had
been removed but not merged before a restart.

**Fix.** A chunk that matches the log's digest proves the store to be this realm's. That is written to its `owner`, and
it is then freed as any other.

**Cost.** None. A store of which no chunk is ever wanted still stays for the operator.

**Test.** `DamageStoriesTest.aStoreOfAnEarlierReleaseIsFreedOnceAChunkHasProvedItToBeTheRealms`.

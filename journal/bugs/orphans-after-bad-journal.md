# Records stayed for ever after a bad journal

**Found by** the model tester whose part was storage. A node kept 33 of its 85 MB after every record had expired: the
partitions that it had not been given again.

**Cause.** Records were removed only for a replica or a tombstone, and both were lost with the journal.

**Fix.** `Leftovers` goes through what is [set aside](old-records-in-new-topic.md), and through what earlier
releases have left in the store without a replica. The node's own route will not do, as a new journal begins with first
routes, which look released. So a barrier now answers with the version of the leader's route. The records go when a
route at least that late is released and does not name the node.

**Cost.** One new optional field, and one barrier for each such partition. Under a leader of an earlier release the
records stay. So do those of a partition that has ever been recovered, on a node that has no replica of it.

**Test.** `DamageStoriesTest.whatALostJournalLeavesOfAPartitionThatHasMovedOnIsFreedOnlyOnItsLeadersWord`.

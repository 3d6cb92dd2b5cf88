# ACLs within the limits filled the catalog, and no node started again

**Found by** a model tester of limits and guards.

**How it showed.** About 4,200 ACLs whose host had 32,000 leading zeros took the 512 MiB heap of every node, and did so
again at each restart.

**Cause.** The catalog was bounded in items, and not in bytes. The nodes died in the checkpoint: the few bytes that follow
a snapshot of 134 MB doubled its array.

**Fix.** The catalog's leader refuses a new topic, partition, user or ACL that would take the catalog past a sixteenth of
its heap, and at most 64 MiB (`CatalogService`). It does so before proposing, so the fold is the same, and a catalog that
is over the limit still takes deletions, passwords and configs. A large array now grows by an eighth (`ProtoWriter`).
The three disks that the earlier build had died on then started with the same heap, and their ACLs could be deleted.

A limit of 49 characters on hosts was added and taken out again. Names and principals can fill the catalog as well, so
it protected nothing that the limit in bytes does not, and with it the tester's script could not add its first ACL.

**The same mistake in answers.** DescribeConfigs answered each repeat of a resource, DeleteAcls built up to two million
matches before it checked their size, and one confirmation of the catalog let any number of whole listings be built at
once. A repeat is now answered once, matching stops at the limit, and a loop builds one listing at a time, while the node
has room for answers (`AnswerTurns`). With 100,000 ACLs, 150 listings at once were all answered by a node of 512 MiB.

**Cost.** A realm on small heaps holds fewer items than the limits by count allow. Listings wait their turn.

**Test.** `CatalogStoriesTest.aFullCatalogRefusesOnlyGrowth`, `AnswerTurnsTest` and
`AdminTest.aRepeatedResourceIsDescribedOnce`.

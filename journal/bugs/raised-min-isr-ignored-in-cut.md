# A raised `min.insync.replicas` was acknowledged, and ignored by leaders cut from the catalog

**Found by** the model tester who checked a record against every promise.

**How it showed.** A topic was on `new` and the catalog on `old`. With the clusters cut apart, a raise to 3 was acknowledged. A follower was killed, and 20 of 20 writes with `acks=all` were acknowledged on two replicas.

**Cause.** The change was answered once the catalog had committed it, but leaders read the config from their own copies.

**Fix** (`MinInSyncRaise`). After the commit, the asked node puts the catalog's version in its node state. Every envelope carries that, and every receiver takes over the highest. It then runs a barrier on each partition, which brings the number to the leader and to a quorum, and so to any later leader. Only then does it answer. A leader whose copy is older than the number takes `min.insync.replicas` to be all members. No feature level is needed.

**Cost.** Setting a value above 2 takes 250 ms more. It times out after 10 s if a partition has no quorum within reach, though the change is stored. A leader that has heard of a raise and cannot get the catalog refuses `acks=all` for any topic while a member is out of sync. Nodes of earlier releases neither pass the number on nor heed it.

**Two gaps, closed later.** The number was only in memory, and was lost if a partition's members all restarted while cut from the catalog. Now each journal record of entries, and each checkpoint, has it, in a field that earlier releases ignore. So that a quorum has synced it, the barrier became an entry: a trim before offset 0, which changes nothing.

A leader whose copy did not have a new topic yet knew no `min.insync.replicas` for it. Taking that for all members was tried and undone: the simulator showed ordinary topics being told of too few copies. Now creating a topic with a value above 2 binds as a raise does, at the same cost.

**Rejected.** Waiting for every node's copy would make one dead node refuse the change. Waiting only for the present leaders says nothing of their successors.

**Test.** `RaisedMinInSyncStoriesTest` and `MinInSyncStoriesTest.itBindsALeaderWhoseCopyOfTheCatalogLacksTheTopic`.

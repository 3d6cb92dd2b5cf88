# A raised `min.insync.replicas` was acknowledged, and ignored by leaders cut from the catalog

**Found by** the model tester who checked a record against every promise.

**How it showed.** A topic was on `new` and the catalog on `old`. With the clusters cut apart, a raise to 3 was acknowledged. A follower was killed, and 20 of 20 writes with `acks=all` were acknowledged on two replicas.

**Cause.** The change was answered once the catalog had committed it, but leaders read the config from their own copies.

**Fix** (`MinInSyncRaise`). After the commit, the asked node puts the catalog's version in its node state. Every envelope carries that, and every receiver takes over the highest. It then runs a barrier on each partition, which brings the number to the leader and to a quorum, and so to any later leader. Only then does it answer. A leader whose copy is older than the number takes `min.insync.replicas` to be all members. Nothing is stored, so no feature level is needed.

**Cost.** Setting a value above 2 takes 250 ms more. It times out after 10 s if a partition has no quorum within reach, though the change is stored. A leader that has heard of a raise and cannot get the catalog refuses `acks=all` for any topic while a member is out of sync. Nodes of earlier releases neither pass the number on nor heed it.

**What remains.** The number is only in memory. It is lost if a partition's members all restart before their copies have the change, and while they are cut from every node that has either.

A leader whose copy does not have the topic yet knows no `min.insync.replicas` for it, unless it has heard of a raise. Taking that too for all members was tried and undone: the simulator showed ordinary topics being told of too few copies.

**Rejected.** Waiting for every node's copy would make one dead node refuse the change. Waiting only for the present leaders says nothing of their successors.

**Test.** `RaisedMinInSyncStoriesTest`. Both stories failed before.

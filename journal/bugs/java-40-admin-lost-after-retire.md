# After `retire`, a kept Java 4.0 or 4.1 admin client's `listOffsets` hung for 60 s

**Found by** a model tester whose part was the clients, on real processes.

**How it showed.** "Timed out waiting for a node assignment", at the first call after `retire`. 3.9.1 and 4.4.0 passed.

**Cause.** These versions remember a partition's leader until that node refuses a call, and wait for an id that Metadata no longer lists.
[The earlier fix](java-41-delete-records-stranded.md) needs a call between the move and `retire`.

**Fix.** When Java 4.0 to 4.3 asks for brokers only, as its admin client does, the ids of retired and decommissioned nodes are listed too, each at
a live node's address. That node serves the call or refuses it, and the client looks the leader up. No timer is involved, as the client never
forgets. Versions 4.2 and 4.3 were not tried. A node that may come back gets no stand-in, as a client would keep that connection for its id.

**Cost.** Such a client opens one more connection for each of those ids when it lists groups.

**Test.** `KeptAdminClientsTest.javaThatWaitsForAFormerLeaderFindsItsIdAtALiveNode`.

# A classic join with an old member id dropped an empty KIP-848 group from memory

**Found by** the model tester of clients, in Kafka's source.

**How it showed.** In a test, the group was gone from listings, while the shard's log still had it.

**Cause.** Kafka's coordinator removes the empty group to make way for a classic one. It then refuses the unknown member, and drops the records of that removal.

**Fix.** Such a join gets the same `UNKNOWN_MEMBER_ID` before it reaches Kafka's code.

**Test.** `ProtocolChangeTest.aStaleClassicJoinLeavesAnEmptyGroupAsItIsLogged`.

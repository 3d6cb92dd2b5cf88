# In an adoption, a listing lacked the groups that were changing sides

**Found by** a model's reading of the design.

**Cause.** Kafka drops a group at the election, and its shard gets it only after the lock.

**Fix.** A node answers ListGroups once the cuts that were under way at its arrival have ended. After 3 s it says `COORDINATOR_LOAD_IN_PROGRESS`.

**Cost.** A listing waits for a cut. Failing all listings until the last group has moved was simpler, but an operator needs them most when the groups are stuck.

**Tests.** `AdoptedLeadersTest.groupsAreNotListedWhileThoseInACutHaveYetToArrive`. `GroupAdoptionIT` lists throughout a release.

**What remains.** Offsets on Kafka's internal topics are dropped with those topics, which Baton does not have. No consumer could resume from one.

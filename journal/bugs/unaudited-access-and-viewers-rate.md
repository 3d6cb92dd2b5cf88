# Changes of users and ACLs went unrecorded, and a viewer could load the disks

**Found by** a model's reading of the manual, which gave both as limits.

**Cause.** Of Kafka's requests only DeleteTopics was recorded. `verify` took any read rate from any caller.

**Fix.** CreateAcls, DeleteAcls and AlterUserScramCredentials are recorded before they are tried, as deletions are
(`RecordedChange`). An entry names up to five users, or principals and resources. A viewer reads at the default rate at most.

**Cost.** Two more commits for each such request. Its entries share the clients' half of the record with deletions.

**Test.** `AccessAdminTest.changesOfUsersAndAclsAreRecorded` and `GateTest.onlyAnOperatorReadsFasterThanTheDefault`.

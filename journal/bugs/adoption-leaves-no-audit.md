# Changes that were relayed to Kafka were not audited

**Found by** a model tester (the operator's tools).

**How it showed.** `baton audit` had none of a new ACL, a deleted user and a deleted topic.

**Cause.** The relay replaced the handlers that record them.

**Fix.** They are recorded before they are sent, and their outcome afterwards (`RelayedChange`).

**Cost.** Each waits for two commits of the catalog, and needs its quorum. One entry names five subjects of a request at most.

**Test.** `AdoptedLeadersTest.aDeletionThatKafkaMakesIsAudited`.

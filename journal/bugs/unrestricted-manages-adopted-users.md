# A client with no login could change an adopted Kafka's users and ACLs

**Found by** a model tester (the operator's tools).

**How it showed.** At an `unrestricted` listener it created an ACL, and deleted a super user's password.

**Cause.** Only Baton's own handlers asked for a login. The relay replaced them, and went on as Baton's super user.

**Fix.** Such requests are relayed only for a client with a login.

**Cost.** Without logins, SCRAM users can be changed only at one of Kafka's own brokers.

**Test.** `AdoptedLeadersTest.aClientWithNoLoginChangesNoUserOfKafkas`.

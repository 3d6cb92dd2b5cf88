# An adoption lifted Kafka's ACLs for clients with no login

**Found by** a model tester (the operator's tools).

**How it showed.** With `anonymous=unrestricted` on Baton's listener, the plan passed. After the cut such a client read, wrote and deleted a topic
that Kafka had denied it.

**Cause.** The plan compared listeners' protocols, and not whether ACLs apply there.

**Fix.** The plan and each cut refuse that, unless `User:ANONYMOUS` is a super user.

**Cost.** Only the listeners of the node that is asked, and of the envoy's, are checked.

**Test.** `ObjectionsTest.aListenerMayBeUnrestrictedOnlyIfItIsOnKafka`.

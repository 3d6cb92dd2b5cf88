# Changes of ACLs that met the fence were lost

**Found by** reading the code (adoption with a client's credentials).

**How it showed.** A denial that equalled one of the fence's did not bind Baton, and went when the topic opened. Deleting a grant that the fence had set aside revoked nothing.

**Cause.** Baton only relayed the request, which changed nothing on Kafka.

**Fix.** It also strikes the ACL from the fence's record (`AclRequests`). The same request made directly on Kafka leaves no trace, so the manual says to go through Baton.

**Tests.** `AclFenceTest.aDenialThatEqualsTheFencesBindsBatonAndStays`, `aGrantThatIsSetAsideCanBeRevokedByItsOwnName`, and `FrontedTopicsIT`.

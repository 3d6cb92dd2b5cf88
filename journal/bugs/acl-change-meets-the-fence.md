# Changes of ACLs that met the fence were lost

**Found by** reading the code (adoption with a client's credentials).

**How it showed.** A denial that equalled one of the fence's did not bind Baton, and went when the topic opened. Deleting a grant that the fence had set aside revoked nothing.

**Cause.** Baton only relayed the request, which changed nothing on Kafka.

**Fix.** It also strikes the ACL from the fence's record (`AclRequests`). The same request made directly on Kafka leaves no trace, so the manual says to go through Baton.

**Tests.** `AclFenceTest.aDenialThatEqualsTheFencesBindsBatonAndStays`, `aGrantThatIsSetAsideCanBeRevokedByItsOwnName`, and `FrontedTopicsIT`.

## Changes on Kafka itself

| Change | What happened | Now |
|---|---|---|
| The brokers restart with `allow.everyone.if.no.acl.found=false` | Baton went by its file, and let everyone use topics without ACLs. On Kafka the fence's stand-ins kept closed topics open to all readers | Each poll asks about a topic, group or transactional id that no ACL covers (`DefaultAccess`). A refusal revokes those grants on both sides, and the status names the file |
| A stand-in such as `READ` is deleted, of a grant of `ALL` to `User:*` | Baton went on allowing it, and the fence made it again | That right is revoked on both sides, and the others stay |
| A denial is added that equals the fence's, or a grant of `WRITE` is deleted that the fence has set aside | Baton misses it | The same. `check-kafka` and the plan say so |

**Why the last cannot be fixed.** To refuse a user's writes, the fence must add a denial or delete a grant. Kafka keeps ACLs as a set, so the operator's request for the same change leaves that set as it was,
and no answer to a client differs. It would help to use a denial that no operator writes. But one that matches a user's writes of a topic from any host has only these other forms:
`User:*`, which binds Baton; `ALL`, which stops readers; and a prefix or `*`, which stops other topics. Denying `ALTER` would force changes through Baton, but not a super user's.
`kafka-acls --producer` also denies or deletes `DESCRIBE`, and Baton sees that.

The question about the setting shows nothing if Baton is a super user. It asks only the broker that it polls, so in a rolling restart it follows that one.

**Tests.** `FrontedApplicationsIT.batonShutsTopicsWithoutAclsOnceKafkaDoes`, `DefaultAccessTest`, and `AclFenceTest.aRightThatTheOperatorTakesOutOfAGrantOfAllStaysRevokedAndTheOthersStay`.

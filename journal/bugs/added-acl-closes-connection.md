# Adding an ACL closed the user's connections

**Found by** a model tester that ran the open leads.

**How it showed.** A connection that had asked about 1,100 topics was closed as "revoked" when its user got one more ACL.

**Cause.** A session records 1,024 of the resources that it has used. Beyond that, it took any change of its user's rights
for a revocation.

**Fix.** It stays open if the change only added permissions or removed denials (`Rights.onlyAddTo`).

**Cost.** One pass over the user's ACLs, for each such connection and change.

**Test.** `RevocationTest.aConnectionThatHasUsedVeryManyNamesOutlivesANewRightButNotALostOne`.

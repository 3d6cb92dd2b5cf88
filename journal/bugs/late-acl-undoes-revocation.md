# A node that woke from a pause brought back a deleted ACL and a replaced password

**Found by** a model tester that ran the open leads.

**How it showed.** CreateAcls and AlterUserScramCredentials lay at a paused node while the ACL was deleted and the password
replaced through others. When the node woke, the ACL and the leaked password were back.

**Cause, fix and cost** are those of [the late deletion](late-topic-deletion.md) at the port, and of
[the config that came back](acknowledged-config-comes-back.md) at the catalog's leader.

**Test.** The ACL cases of `CatalogStoriesTest`, `LateChangesTest`, and
`AccessAdminTest.aDeletionThatFindsNothingStillKeepsOutLateAdditions`.

# Deleting a credential gives PLAIN the replaced password back

**Found by** a model tester of the [fix for PLAIN](bug-old-password-works-with-plain.md). It is open.

**How it shows.** `baton user add` stores a password for both SCRAM mechanisms. A new one is set for SCRAM-SHA-512, and
PLAIN refuses the old. That credential is then deleted, to shut the user out, and PLAIN takes the old password again.

**Cause.** Only the newer credential says that the other was replaced, and that goes when it is deleted.

**Why it is open.** The mark belongs on the older credential. The fold can only replace a credential whole, so marking it
could undo a new password that was set at the same time. A sound fix changes the fold, and so needs a feature level.
`baton user remove` deletes both credentials, and is safe.

**Test.** `AccessAdminTest.aReplacedPasswordStaysOutOfPlainWhenItsSuccessorIsDeleted`, which is expected to fail.
